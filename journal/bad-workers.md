# One view of which workers are bad

**The problem.** Five classes each kept their own opinion, so an upload had to find out by a timeout what the heartbeats knew already.

**Done.** A coordinator has one `Suspects`, in `Peers`. Heartbeats, failed calls and the timing of equal work write to it. Uploads, appends, exports and conversions read it through `Roster`, which no longer has its own.

**Left apart.**

| Class | What it knows | Why |
|---|---|---|
| `WorkerState` | a worker's pace and silence, to the millisecond | any word from the worker clears it, which must not pardon a failing disk. It gets the same heartbeats |
| `Losses` | which of two workers is at fault in one query's exchange | it judges pairs, and runs in `eval` too |
| `Setbacks` | which disks can't take copies, for up to hours | the healer sees that in its own surveys. Its doubts could go into `Suspects`, and don't yet |
