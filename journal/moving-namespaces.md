# Moving many namespaces

A review moved 500 small namespaces by shell loops of 16. That took 49 s in and 26 s out, lost `read_only`, and could not resume.

| Question | Chosen | Rejected |
|---|---|---|
| How an export resumes | A journal, with a line after each page is on the disk | Renaming each file when it is whole: a large namespace would start again |
| Where settings go | In that journal, which is also the manifest | In each file, which a plain import would then have to understand |
| An export into a finished folder | Refused | Going on, which would pass old data off as new |
| Whose progress an import resumes | That of the namespace with the same `created_at` | The URL's: another node of one cluster has another, and a new cluster may have the same |
| Names that differ only in case | A mask of the capitals in the file's name | Escaping each capital, which passes 255 bytes |
| `--namespace-column` | Sort first, through one nameless file | A batch in memory for each namespace: with thousands, that means tiny writes or no bound. A file for each, which a kill would leave behind |

## Figures

These are from `benchmarks/features.py`, with rows of 128 dimensions and a bucket of 100-200 ms. Each is one run of a development build, on a machine with three times more runnable threads than cores.

| | `--namespace-column`, after sorting | `export --to` | `import --all` |
|---|--:|--:|--:|
| 2,000 namespaces of 100 rows | 49 s | 9 s | 49 s |
| One of a million rows | 85 s | 21 s | 53 s |

An optimised build took 31, 14 and 27 s for the million rows.

Small namespaces wait for the bucket: each takes about 1.5 s to create, so the rate is `--jobs` over that. The default of 64 is a compromise with memory, in case all are large.
