# A model's outage refused writes that needed no model

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of clients
- **Test:** `the_bodies_of_calls_that_failed_for_a_model_give_way_to_other_writes`

## How it showed

Sixteen workers sent batches of 2 MB while their model answered 503. The tenant's writes to another namespace waited for 10 s, and got a 429.

## Cause

Each failed call left its body for a minute, and those filled the tenant's share.

## Fix

When the share is full, a new body takes the place of those that were fetched, and have since rested for 8 s. The other holder sees no fetch, so the owner frees that copy when the model fails.

## Cost

After a model's failure the body is on one node, so a kill of that node then fails the call.
