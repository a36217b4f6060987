# Damaged key files, and who else is on loopback

Independent testing found three ways in which access failed open. [docs/operating/access.md](../docs/operating/access.md) has the rules that came of it.

## A damaged key file

An entry without `prefixes` reached every namespace. `prefixes` was an entry's last line, so a file cut just before it was still
valid TOML, and gave one tenant all the others.

| Option | Cut at any byte, or one line lost | A longer gap, or a letter lost from a prefix |
|---|---|---|
| Write `prefixes` first | Stops the cut, but not the lost line | Widens |
| Require `prefixes` or `all_namespaces = true` | Safe | Widens: a gap can join one key's hash to the next key's rights, and `acme-` can become `acme` |
| One checksum or end marker for the file | Safe | Safe with a checksum, but revoking a key by deleting its entry would need a tool. Not built |
| **Require the scope, and give each entry a checksum** | Safe | Safe |

The checksum is optional, so that an entry can still be written by hand. That is sound only because it is the entry's *first*
line. A single gap that joins two entries begins after the first one's checksum, which then does not match. If it were the last
line, it would be lost with the gap. Two separate pieces of damage, one of which removes exactly that line, are not noticed.

`cargo test -p freshet-server keys` cuts a file of six keys at every byte, drops every run of lines and every run of up to 12
bytes, and flips each of the seven bits of every character.

## A key for Prometheus

Access was a ladder: read, write, admin. Metrics sat at the top, so the scraper could delete any namespace. Putting them at the
bottom would have shown the cluster's traffic to every tenant, so `metrics` is beside the ladder. The chart gets it as a second
entry of its Secret (`FRESHET_METRICS_KEY`), since needing a key file only for monitoring would tempt people to use the master key.

## Loopback is not private

A browser lets any page send a POST to 127.0.0.1, and read the answer too if the page's DNS name is pointed there. Other users of
the machine can simply connect.

**A keyless node** checks `Host`, `Origin` and `Sec-Fetch-Site`. Requiring a JSON content type would stop only the POSTs, and break
`curl -d`. Against other users there were two options. Asking the kernel who owns the connecting socket works only on Linux, and
admits everyone behind a local proxy or a forwarded port; it was not built. Instead a keyless node needs `--allow-keyless`.
Nothing that we ship needs the flag, since `freshet dev` makes a key.

**The emulator** has s3s check signatures, with one secret for every access key, so that the access key still names the process.
The secret travels in the environment, which other users cannot read. We had left signatures out for fear of hashing every body,
but nodes send unsigned payloads on loopback, so only the headers are hashed:

    FRESHET_EMULATOR_SECRET=s freshet emulator --data D --latency 100-200
    FRESHET_EMULATOR_SECRET=s cargo run -p freshet-emulator --example load -- http://127.0.0.1:9000 2

| Emulator's CPU for 84,000 requests, in turn | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| No secret | 14.3 s | 12.6 s | 13.1 s |
| Signatures checked | 14.1 s | 14.3 s | 13.5 s |

That is 5% more on average, which is less than the runs differ by. These are dev builds on an overloaded machine (32 cores, load
average 75), where neither variant kept up with the offered rate, so latencies were not compared.

**Files.** Processes set their umask, which covers every file that a library creates for them. `freshet dev` does not change the
mode of a data folder that exists, since that could be `.` or `/tmp`. It closes its own folders inside it.
