# A deletion that is copied below the synchronous SDK can take effect twice

- **Status:** open
- **Harm:** lost data
- **Test:** `test_so_does_one_through_the_optional_urllib3_transport` in `tests/clients/resends/test_copied_deletions.py`
- **Left:** The Python SDK's optional `Urllib3Transport` sends a DELETE again by itself when a connection breaks, as some proxies do. Without an `Idempotency-Key`, that can delete a namespace which was created again meanwhile. The SDK's default transports are safe, and `--require-idempotency-key` closes it. `test_so_does_one_through_the_optional_urllib3_transport` is expected to fail.

## How it showed

The tester who found [the same in the asynchronous client](async_delete_applied_twice.md) saw this by reading, and the test confirms it.

## Cause

The copy has the same retry count, and the SDK's headers do not say which transport it uses. So a node receives the same whether it is a copy or a new call.

## What was tried

A redirect that gives each attempt a key was built for the asynchronous client. It failed because that transport reads a request's body in a way that no redirected request allows, and this one reads it in the same way.
The refusal that protects the asynchronous client would protect this one too, but only by refusing every synchronous client's second deletion of a name as well. That was not done.
