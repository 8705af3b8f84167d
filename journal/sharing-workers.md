# Sharing the workers among users

**Problem.** A coordinator admitted queries fairly, but workers served them by age. A query of 100 ms took 4 s beside one
user's 48 queries, and 20 s beside 240 spread over five coordinators.

## Options

| Option | Verdict |
|---|---|
| Share places among coordinators | needs them to agree, and 10 places of heavy queries are still a second of waiting. Not built |
| Equal shares for all users, task by task | a light user waits twice as long. And the busy hour's 250 users would share each worker, where [serving in turn](hedging.md) has the shorter tail. Not built |
| A virtual clock for each user, which stands in for his queries' start | with more floods than the clock's rate, none runs ahead of the present, and a light user waits again. Not built |
| **By age, but a user over an allowance goes last** | chosen |

Each worker counts the time that each user has had of it, fading over 10 s. Under one second nothing changes, so an ordinary
hour is still served in turn. Above it, the least use goes first. No count is exchanged: a query is spread over all workers, so they agree.

Two details came from thinking through who would still wait:

- A user who asks one query after another also passes the allowance, and would then get half of a worker. So time counts once for
  each call that its user has waiting, up to four times. That also catches a flood within a quarter of a second.
- Calls with little work left used to go before all others. With cheap tasks that is every call of a flood, so the user is compared first.

## Measured

`bench flood --workers 3 --cores 3 --size 1GB --seed 1 --seconds 12`, one run each on a 32-core VM at a load average of 25 to 55. The light user's median:

| Flood | Before, ms (÷ idle) | After |
|---|---|---|
| 48 queries through one coordinator | 4,147 (41) | 57 (0.8) |
| 240 through five | 19,540 (191) | 75 (1.0) |

A ratio under 1 is noise: the idle row runs first, on colder code.

A task can't be interrupted, so a light user may still wait for one task of the flood in each superstep. Nor is the coordinator's own CPU shared by user.
