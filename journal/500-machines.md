# 500 machines

## The question

Nothing had run on more than 240 machines or a terabyte. One host can't say what 500 real workers cost a pass, a shuffle or a coordinator, nor hold the data. So, once:

1. Do Q1 to Q4 on 4 TB, with chains 300 million deep, take under a second on 500 workers of one core?
2. What is the unseen busy hour's p99 on 30 machines, and on 500 at the same 1 GB a core?
3. Does it stay within twice that while two machines are destroyed, with every answer right?

## What happened

**None of the three was answered, and no query was timed.** The cause was how we ran it, and says nothing of the engine.

We started 30 workers of one core and 46 machines of 8, of which 40 prepared the expected answers to sets 6 to 8. The 30 GB documents had begun to load when the run was left
unattended for half an hour, and the borrowed machines were taken back as idle. That cost about 360 core-hours. The other 470 workers were never started. Sets 6 to 8 are still unseen.

## What preparing costs

A trial build, which isn't in the release, dealt the passes of `--prepare` to the 40 machines in turn. A pass is one text of one question, or a document's offsets. One run, at `--size 500GB`, or 2.5 TB in all:

| | |
|---|---|
| Passes that ended well, in the logs that we have of 37 machines | 209 |
| Their time, at 8 cores each | 50 core-hours |
| The longest, the offsets of `phylogenies` | 642 s |
| All 40 machines had ended within | 22 minutes |
| Failed, on those 37 | one question of `certificates`, whose spill filled 24 GB of free disk after 376 s |

## Next time

- Give each machine its whole script at the start. Ours needed a command after each step, so every pause was paid for on 400 cores.
- Prepare on machines of their own, copy the answers off, and give those back before any worker starts. One machine's files took 16 MB, and we lost three machines' share.
- Give the passes over `certificates` more disk.
