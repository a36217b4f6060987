# A deferred change was refused after four minutes, or if clocks differed

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_token_is_answered_for_five_minutes_and_applied_once_whatever_the_time_of_day`

## How it showed

[A check of the promises](../promise-checks.md#sponsors-deferred-changes-and-format-5) got a final 503 for a fetch that came 270 s after its 202, and for a timely one between nodes whose times of day differed. That broke W4 and S9.

## Cause

A token held its issuer's time of day, and any node refused it 240 s later by its own.

## Fix

A token holds its issuer's uptime, which the node that gets the fetch reads again by a ping. An old token is no longer refused there. It goes to the owner, which answers from its receipt, and otherwise treats it as a resend whose receipt is missing: it changes nothing.

## Other ways

| Option | Against it |
|---|---|
| Tokens never end | A GET that is repeated an hour later would delete a newer namespace |
| Put the namespace's age in the token | It is exact, but a node that refuses a write for overload has not asked the owner |
| Take a token for young if its issuer is gone | After a restart, every old token would apply again |

So the time of day still decides if the issuer is gone. A wrong refusal then takes both that failure, between the 202 and the fetch, and clocks that are four minutes apart.
