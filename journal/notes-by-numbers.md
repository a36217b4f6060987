# Following the change notes by numbers

## The problem

A [following backup](following-backups.md) asked the [notes](whats-new.md) what had changed since some time. Testers found four ways to make that time wrong: a note that landed 18 s late, a clock that gained, a machine that was suspended, and a folder whose clock went back. A lost note did the same.
Each time the backup missed a write, and vouched for it. The seeds had run such a backup, and caught none of these: their namespaces are so busy that the next write always brought the missed one in.

The options were weighed by reading and by counting requests. Only the chosen ones were built.

## Finding what is new

| Option | Verdict |
|---|---|
| A wider margin of time | It only moves the edge, and adds to the lag |
| Notes under `<process>/<number>`, each written once | Clean, but a reader needs a listing for each process, or one of a whole day's notes. It would have to wait for `format-9`, and until then nothing would be fixed |
| **The notes as they are, with a cursor for each** | Chosen. A note's `through` already rises with every version, whatever the clock does, so it serves as the number. It works with older nodes, and needs no feature |

The cursor still lists only the last two minutes of keys. It counts those from the newest key or its own clock, whichever is earlier. A note that lies further back shows as a gap once its process stores another.
Times remain in one place: to say how far a catalog goes. A bound by numbers alone would have to see two further versions of each open note, which is about ten seconds more of lag.

A process is taken for silent if its open note has not moved for 15 s, and also if that is dated in the future. The old reader would have waited for such a note for as long as the clock had been wrong, and vouched meanwhile.

## Late notes, for a poll

A client has only a time, so there the writer must put it right.

| Option | Verdict |
|---|---|
| Take a swap of over eight seconds for a failure | On a store that is slow throughout, no write would be acknowledged |
| Date every uncovered change 30 s ahead | Each first write on an idle node would be listed for 30 s more |
| **Date it anew as the note lands, and keep it unstored** | Chosen. The note that has landed is open, and so covers the new date. The write is acknowledged at once |

A first draft judged lateness by whether a name lay beyond the cover. But sending a closed note withdraws the cover, so every last write of a burst looked late. Each name now remembers whether it was exposed when it was made. So a write also waits only for its own name.

## Lost notes

Each note names the last version of the one before it. That shows any loss but that of a process's last note, which is the usual case for an idle node.

| Option | Verdict |
|---|---|
| The node tells a poll of its last note | Done. But a backup asks no node, and the node may have gone |
| Put it in the node's pulse | A reader would need a GET for each member, and a pulse goes with its process |
| **End with an empty note under a new key** | Done, for one PUT whenever a node falls idle. The next burst rewrites that one, so frequent bursts have no more keys than before |

## Hidden folders

SeaweedFS leaves `chores/docs.versions/` out of a listing of all markers.

| Option | Verdict |
|---|---|
| Escape such names in keys | It would let the sweeps' special case go too. But it moves keys, and would fix nothing until `format-9` is on |
| The reader lists the heads, and then each such folder | It doubles the listing after a lost node, which is the slowest part already, and heads include every deleted name |
| Such a name is acknowledged only once it is in a note | A second more for each of its writes |
| **The open note announces such names** | Chosen. Only the first write in a minute waits |

No listing can find a folder that the store hides, so the census and the sweeps keep their own way to those names.

## The simulation

From seed 8 × 10^18, a run has four namespaces with a write every few tens of seconds. Nodes are killed just after a write, notes are refused for up to 45 s, and the backup is paused, frozen, killed and given wrong clocks. A note is lost during each pause.
Every namespace of every catalog is then restored, and held against what that catalog vouches for.
Four planted bugs show that it can fail: one that ignores gaps, one that skips the markers, one that skips the hidden names, and one that vouches beyond an open note.
