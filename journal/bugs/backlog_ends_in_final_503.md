# A backlog that was full for 75 s ended an SDK's call with an unknown outcome

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of clients
- **Test:** `a_token_stays_young_while_its_fetches_wait_for_room`

## How it showed

With the indexer paused and `max_retries` of 8 or more, calls that had had only 429s got a final 503.

## Cause

A token grew old whatever its fetches were told, since its receipt could have expired.

## Fix

The owner notes a token that it puts off, for room or for a model. That had no receipt then, so it is young for 75 s more.

## Cost

Up to 4,096 keys in a namespace's memory. A new owner does not know them, so there the call still ends so.
