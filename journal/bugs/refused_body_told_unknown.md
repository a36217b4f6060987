# The second fetch of a refused body of over 1 KiB was told that its outcome was unknown

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `every_fetch_of_a_held_body_that_cannot_be_parsed_gets_its_refusal` in `testing/simulation/tests/scenarios/held_bodies.rs`

## How it showed

[A tester](../testers-of-format-8.md) lost the reply to the fetch of a malformed write. A held body is freed once it is answered, since its receipt then answers. But a write that
could not be parsed, or that its API key might not make, left no receipt.

## Fix

Such a refusal of a held body now leaves a receipt, as any other refusal does. The receipt quotes nothing of the body, since that may have named a customer's key.
A request that brings its own body needs none: the same bytes get the same refusal.
