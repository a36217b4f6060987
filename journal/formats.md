# Formats that can change

## The problem

Version 0.1 wrote everything in postcard, which has no names: fields are known by their order. Each kind of object had a version, and any
other version was reported as damage. So one more field in the schema would have made every head, log entry and job unreadable, no two builds
could have run side by side, and a namespace that looks damaged may be deleted.

## The encoding

`cargo run --release -p freshet-storage --example encodings` gives the least of 100 timings, as bytes, then microseconds to write and to read.

| | Head, 20 attributes and 10 segments | Forwarded query, without its body | Entry, 450 rows of 128 dimensions |
|---|---|---|---|
| postcard | 1,014; 1.7; 3.2 | 46; 0.16; 0.15 | 257,261; 127; 236 |
| MessagePack with names | 3,354; 8.8; 10.1 | 196; 0.60; 0.49 | 314,024; 235; 491 |
| CBOR with names (`ciborium`) | 3,289; 10.1; 21.1 | 196; 0.72; 1.07 | 314,054; 335; 929 |
| **Chosen**: MessagePack, with bulk in postcard, and the checksum | 3,366; 11.6; 25.5 | as MessagePack | 257,375; 118-124; 241-317 |

Names triple a head and cost a forwarded query about a microsecond, against some 800 for the whole query in the run below. In an entry they would add
22% to the bytes and double the time, so documents and receipts stay in postcard, inside one field. The price is that those types are frozen.
A stored head takes longer to read than plain MessagePack because it also looks for fields that would be lost.
One timing of a 1.4 MB entry was 1,411 microseconds where the same code otherwise took 206 (postcard: 148). We suspect page faults in the system's
allocator, which the server does not use, and did not confirm it.

Protocol Buffers and FlatBuffers were not built. Their numbered fields are smaller, but each type would need a schema or a second definition, and a
mapping to it. `prost` also drops unknown fields, which a writer must keep.

`freshet bench headline --scale 0.1 --seconds 20 --seed 1 --binary BUILD` ran ten times on each of two builds that differ only in this work, without link-time optimisation:
six pairs in turn and four side by side, on 32 cores under a load of 67 to 150. No answer was wrong or missed.

| | Before | After |
|---|---|---|
| Queries a second per core: median (range) | 1,240 (1,157-1,411) | 1,240 (1,048-1,404) |
| p99 in ms, in turn | 12.8, 12.4, 14.3, 43, 35, 19 | 13.6, 16.0, 26.9, 82, 71, 116 |
| p99 in ms, side by side | 705, 124, 119, 193 | 1,049, 190, 56, 365 |
| p99 over the load generator's own lateness at p99: median | 2.3 | 2.4 |

CPU is unchanged. **These runs do not settle p99.** It was worse in nine pairs of ten, but it follows the lateness of the generator, which was the same program
throughout, so it mostly measures the machine. It should be timed again on a quiet one.

## Fields that a writer does not know

| Option | Verdict |
|---|---|
| Drop them | An old owner would silently undo a new build's setting. |
| Refuse any such object | Safe, but every new field would need a feature, and would end rollbacks. |
| Remember their paths, and put them back on writing | Paths hold positions in lists, which a merge of segments shifts. |
| Keep them in the struct that they came in, and refuse where a struct has no place for them | **Chosen.** The refusal is automatic, so a struct that is added later cannot lose a field by oversight. |

The first draft checked only the objects that are written back. But a schema also reaches a head from a log entry, and a head reaches its next owner in a
message. So the check is attached to the schema's fields, and to the head wherever it is sent.

An unknown variant is told from other errors by the text of serde's message, for want of a type. Tests pin that text.

## Features

A version number for the whole cluster would be simpler, but ties unrelated changes together. Features are names, so two branches cannot pick the same
bit, and a refusal can say what is missing. A member's line omits the features that are on, so the roster, which every member reads five times a second,
does not grow with them. Turning one on and admitting a member are swaps of the same object, so they cannot both win; the simulation races them.

The first feature compresses log entries with LZ4. With 2 KB of English a row, it saves 37% of an entry that has almost no vectors and 13% at 768 dimensions, for about
0.3 ms an entry of 25 rows. That is modest, since LZ4 has no entropy coding; it was chosen because its output is bounded by 255 times its input, and it is safe Rust.
Entries that are over three quarters vectors are not tried. The simulation looks for deleted rows by searching the bucket's bytes, and compression would have blinded
it, so it expands entries first.

The older build for the upgrade test is this one with the feature left out by a Cargo feature. Each type lists the features that it can read, rather than
`format` listing all, so that only `storage` and the crates above it are built twice: 4 core-minutes. The test takes about 90 s. In one run, nine tenants made
3,284 writes and twice as many queries through 13 restarts, and none failed or was resent.

## What is left

- A node claims a namespace while it reads the log. So one that meets a newer entry has already raised the epoch, and does so again for each attempt. Nothing else is written, and
  it can happen only if objects are copied in by hand, since a build that lacks a feature cannot be a member.
- The rows of a segment, and the other arrays inside its blocks, have no names either. A change to them needs a feature, named by the directory.
