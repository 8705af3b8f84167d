# Uploads that spread

**The problem.** Four piped uploads all picked one slow coordinator and got 16 MB/s each while two others idled. Through a fast one each
got 170. Every client picked by a counter with a random start, and a pipe is one request that may last hours, so bad luck lasted too.

## Options

They were weighed on paper. The throughput of the chosen one has not been measured on separate machines; `UploadTest` shows that
a pipe picks the idle coordinator, moves when that one gets crowded, and stores every byte.

| Way | Against it |
|---|---|
| Pick by load once | uploads that start together all see idle coordinators |
| Cut a pipe into requests of fixed length, in turn | each end empties the pipeline, whether or not moving pays, and the slow coordinator still gets its turns |
| Break the connection and fail over | the client can't tell when the old coordinator has saved what it read, and a pipe goes back only 64 MiB |
| **End the body early when another coordinator is clearly less busy** | the last slice is sent twice |

A range whose body ends before its `stop` already saves its whole slices and replies with the status. So a pipe is sent with a `stop` that it
never reaches, and the protocol needed only a load figure. The price is that the source's end looks like a move: its last slice goes again, without `stop`.

## The figure

It is transfers and cores, in the upload's status. An endpoint of its own would be cheaper to ask, but a coordinator that is cut off from
the catalog or the workers is idle, and would attract every upload. One that gives a status has just reached both.

- Ties fall at random, and looks come at random times, so that uploads don't move as a herd.
- An upload counts itself at the other coordinator, and wants 1.3 times its share. Two against one is then stable.
- One that spends most of its time waiting for its source doesn't look.

## What is left

- A coordinator that is slow for a reason that the figure doesn't show, such as a thin link, keeps its even share of the uploads.
- Compressed files, which can't go back cheaply, and the Python client, which sends one `PUT`, take coordinators in turn.
- Past 128 GiB a slice may be longer than a pipe can go back, so the upload stays where it is.

## The rule as tuned

A pipe goes to the coordinator with the most cores for each upload or export. While it waits for its coordinator more than for its
source, it compares loads every few seconds, and moves if it shares its coordinator and would get 1.3 times the share elsewhere.
A move sends up to one slice again. A pipe stays where it is after 128 GiB or after a failure. Files, and pipes that
can't be split, go to the coordinators in turn.
