# The Java SDK could read no refusal of a change

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent reader of the SDKs' sources
- **Test:** `javas_sdk_gets_a_refusal_as_an_operation_that_has_failed`

## How it showed

Every refusal ended as "malformed poll response", in a client that takes that SDK's steps. The SDK itself was read, and not run.

## Cause

A failed fetch kept its status, which that SDK never looks at.

## Fix

For that SDK a final failure is a 200 with `result.error`. One that should be retried keeps its status, and has the same body. The other SDKs fetch through their ordinary client, which raises a bare status with its headers, so they get what they did.

## Cost

The form depends on `X-Stainless-Lang`. The audit log and the metrics have the true status.
