# Once East Asian text was normalised, `Plan` no longer found `Plan①`

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the fixes to times, pages and failures
- **Test:** `a_sign_that_is_normalised_joins_no_word` in `crates/model/src/text/east_asian.rs`

## How it showed

Nor did `50` find `50㎏`, after the attribute had been declared again.

## Cause

The text was normalised before it was split, so the sign became letters or digits of the word beside it. No release had this.

## Fix

Each enclosed or squared sign is normalised by itself. The rewriting that `legal` shares was left alone, since its stored indexes depend on it.

## Cost

One more pass over such a text.
