# Repair time follows bytes

## The problem

Four minutes into the repair of four lost workers with 480 MB each, a quarter of their files still had two replicas. At
`repair-rate` that volume takes seconds. The code had four costs per file or per set that do not depend on bytes:

| Cost | Before | Now |
|---|---|---|
| The least that a file counts against `repair-rate` | 64 KiB, so at most 800 files/s per receiver | 4 KiB |
| Files in flight per receiver, each a round trip and an fsync | 4 | 32, whose fsyncs share journal commits |
| Sets that a worker moves at a time, each with a fence and a commit | 1 | 8 |
| Files per request of a restoration, each with an fsync of the directory | 1 | 64 |

## Figures

Six workers on an idle 32-core machine, `repair-delay = 1s`, from `kill -9` until `system.files` no longer names the
worker. The time includes failure detection and polling with `nyala sql`. Median and range of three runs:

| The lost worker has | Before | After |
|---|---|---|
| 185 to 189 MB in 48 or 49 files | 3.1 s (3.0 to 3.8) | 3.5 s (2.9 to 4.0) |
| 178 MB in 20,000 files | 13.2 s (12.2 to 14.5) | 5.2 s (4.7 to 7.2) |

Small files took 4.2 times as long as large ones, and take 1.5 times. The four changes were measured only together, the
restoration of a wiped disk not at all, and the four-worker loss on separate machines was not repeated. Sending several files
in one read would remove the remaining round trip per file; it was not built.

A permit is now held per file, not per request, so a confirmation of files that exist no longer waits behind a repair.
The timeout of a repair request rose from 2 to 30 minutes, because a request for small files may queue behind large ones
at the receiver's rate, and a timeout would make the mover start again with another target.

## Four workers at once

Four of 12 workers were killed, each with about 315 MB of a table of 20,000 files, with `repair-delay = 5s`. After 4 s, 10,000 files had
fewer than three live replicas, and at the next poll, after 11 s, none. One run on a shared machine.
