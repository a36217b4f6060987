# An SDK that did not fetch a 202 took it for success

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of clients
- **Test:** `no_sdk_takes_a_202_that_it_does_not_fetch_for_success`

## How it showed

`write()` returned, and nothing was written. It took Python's 1.21 with `Prefer: respond-async` from its user or a proxy, or 3.5.1 behind a proxy that hid `Preference-Applied`.

## Cause

A retry count and the preference were taken as proof that the client would fetch. The SDKs take any 2xx for success, and parse any JSON leniently.

## Fix

A release that is known not to fetch is not deferred, so its write is simply applied. For all others, the body of the 202 is no JSON, under a JSON content type. The sources of the SDKs for Python, TypeScript, Go, Java, Ruby and C# show that none parses it before a fetch.

## Cost

Behind a proxy that hides the header, Python's SDK raises a `JSONDecodeError`, and not one of its own errors: no reply was found that makes it do so. The tester's script expects an `APIError`, and so ends with that exception. A client of one's own must not parse the 202.
