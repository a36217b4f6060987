# A long copy succeeded with the rows of the next namespace of its source's name

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_resend_copies_the_namespace_that_its_call_began_with_and_not_the_next_of_that_name`, `a_copy_that_outlasts_what_the_deletion_left_for_it_is_still_of_the_first_namespace` and `a_copy_that_could_be_of_either_namespace_of_a_name_is_refused` in `testing/simulation/tests/scenarios/copy_lives.rs`

## How it showed

An independent tester of holds copied 5,000 rows through the SDK. Meanwhile the source was deleted, and its name was
used again. The call succeeded, and the copy had the one row of the new namespace.

## Cause

A resend without a key got what the deletion had left for it only while the name was unused.

## Fix

A resend that has a retry count, and comes within 30 s of the copy's last sign of life, gets the state at the deletion
whatever has the name. A request with only one of those two signs is refused. A snapshot also says which life it is of,
so that the destination notices a successor once the source keeps nothing more.

A call's first attempt tells the source at once that it is new, even if it must then wait for an abandoned copy. So its
resends are not taken for those of the earlier call.

## Cost

A client with neither a key nor a count gets a 400 if it abandons a copy, replaces the source and copies again within 30
s. If an SDK does that, and the new call's first attempt never reaches the source, its resend is the very request that
the abandoned call would have sent, and gets the earlier namespace. Only a key can tell the two apart.
