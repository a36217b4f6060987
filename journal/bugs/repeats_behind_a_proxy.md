# The guards behind a proxy refused ordinary repeats, and one passed for a success

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of those guards
- **Test:** `test_curl_gets_no_redirect_that_it_could_take_for_success`, `an_older_sdk_is_refused_only_for_a_repeat_with_the_same_id_from_its_proxy`

## How it showed

Behind an nginx that adds `X-Forwarded-For`, `curl --fail -A myjob` exited with 0 and wrote nothing. Over HTTP/2, `curl -L` could not write a repeat at all (`curl_cannot_follow_cut_redirect`). An older SDK got final 503s with a client for each call, or with one client in eight threads. No release had this.

## Cause

Every client got a 307, and only one that called itself curl got it cut short. A shared or missing cookie was taken for the mark of a copy.

## Fix

Only libraries that follow redirects get one, and a write's mark is only a proxy's id. [The design](../sealed-calls.md#a-held-attempt-with-no-key) has the numbers.

## Cost

More is left of [plain_resend](plain_resend.md) and [transport_copies_deletion](transport_copies_deletion.md).
