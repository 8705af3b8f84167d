# 500 machines

## The question

Nothing had run on more than 240 machines or a terabyte. One host can't say what 500 real workers cost a pass, a shuffle or a coordinator, nor hold the data. So, once:

1. Do Q1 to Q4 on 4 TB, with chains 300 million deep, take under a second on 500 workers of one core?
2. What is the unseen busy hour's p99 on 30 machines, and on 500 at the same 1 GB a core?
3. Does it stay within twice that while two machines are destroyed, with every answer right?
