# A call of the Java SDK before 1.13 could take effect twice

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a reviewer of the SDKs' sources
- **Test:** `an_equal_count_is_taken_for_a_copy_only_from_a_java_sdk_that_may_have_made_one` in `testing/simulation/tests/scenarios/deferrals.rs`

## How it showed

By reading. That SDK was not run.

## Cause

It left OkHttp's own resends on, which do not raise the retry count. An equal count was taken for a new call.

## Fix

From those releases an equal count is taken for a copy, and changes nothing. So it is from a Java SDK that does not know its version and sends no `Prefer`.
To write the same bytes back within five minutes, they need a key.
