# While a model was down, a key's first refusal was not repeated

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of clients
- **Test:** `a_keys_first_refusal_is_repeated_while_its_model_is_down`

## How it showed

A key that had got a 409 got a 503.

## Cause

A write that could not be embedded asked for its key's first answer, but took only a success.

## Fix

It takes any final answer.

## Cost

None.
