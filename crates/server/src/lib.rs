//! The HTTP server, keys, the router and the peer transport.
