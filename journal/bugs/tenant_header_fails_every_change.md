# `Freshet-Tenant`, given with a call, failed every change of a current SDK

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of clients
- **Test:** `a_fetch_keeps_the_tenant_that_its_change_picked_by_a_header`

## How it showed

Queries worked, and each write got a 400, "there is no such operation".

## Cause

A fetch has only the client's default headers, and its address had the tenant's id taken out. So it named another namespace.

## Fix

The address keeps the id, unless the key is that tenant's own. The token seals the tenant, and the fetch is narrowed to that, so a copy's source is resolved there too.

## Cost

It works once every node is upgraded, since an earlier build would resolve the source in the shared space. An `Authorization` that is given only with the call still gets a 401 for its fetch.
