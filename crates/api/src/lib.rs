//! The JSON wire format of the HTTP API.
