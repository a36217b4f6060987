# A call of the Java SDK before 1.13 could take effect twice

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a reviewer of the SDKs' sources
- **Test:** `a_write_takes_effect_once_whichever_of_its_requests_a_proxy_or_a_runtime_sends_again`

## How it showed

By reading. That SDK was not run.

## Cause

It left OkHttp's own resends on, which do not raise the retry count. An equal count was taken for a new call.

## Fix

From those releases an equal count is taken for a copy, and changes nothing. So it is from a Java SDK that does not know its version and sends no `Prefer`.
To write the same bytes back within five minutes, they need a key.

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). Runtimes are no longer sniffed. A current SDK is safe whatever copies its requests. The SDK for Java before 1.13 needs a key again, or an upgrade, to be safe from its library's copies of a POST.

## With sealed calls

For such an old SDK this is what is left of [transport_copies_deletion](transport_copies_deletion.md), which is open. It keeps no cookie, and its runtime copies a request before any proxy can give that an id.
