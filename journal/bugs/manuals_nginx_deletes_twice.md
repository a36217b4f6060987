# The manual's own nginx settings applied a deletion twice

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of clients
- **Test:** `test_the_manuals_nginx_sends_no_request_twice`

## How it showed

A node froze just after it had passed on a plain `DELETE`. Another client filled the name again. After 60 s nginx sent the `DELETE` to the next node, and the new namespace was erased.

## Cause

By default nginx resends every method but POST, LOCK and PATCH, and the example did not turn that off.

## Fix

The example has `proxy_next_upstream off`. The script, which runs the example in a real nginx, now gets a 504 and keeps the row. The repository's test only reads the example, since its tests have no nginx.

A node cannot make up for an nginx that is left at its default. Its copy has the bytes, the headers and the live connection of a second call, and a redirect would be followed by the client that still waits. To refuse every second deletion was [weighed](../sealed-calls.md#what-a-node-cannot-tell), and would stop three of 15 ordinary stories for clients that show no proxy. That remains part of [transport_copies_deletion](transport_copies_deletion.md).

## Cost

A request that meets a dead node gets a 502 from nginx, and its client sends it again.
