# A read-only key stopped other tenants' listings and copies with a long prefix

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_prefix_that_no_name_can_have_lists_nothing_and_is_no_outage` in `crates/freshet/tests/cluster/access.rs`

## How it showed

Listings whose `prefix` was 30,000 exclamation marks each got a 503 after 20 s. At 45 a second, another tenant's listings and copies failed too. The case now passes.

## Cause

The prefix was too long for a URL. That failure was retried like an outage, and held one of the turns that listings, copies and deletions share.

## Fix

A prefix that cannot begin a valid name gives an empty page, with no request to the bucket.

## Cost

None.

## What failed

Nothing else was tried.

## Attempts to break it

On real processes, long and malformed cursors got a 400 at once, and prefixes of dots, of a zero byte and of the greatest length got a 200.
On a release build from before these attempts, the case that first showed it passes.
