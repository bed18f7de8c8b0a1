# Four thousand members

## The question for several machines

Do 4,000 real processes of `tiny`, three quarters of them behind NAT, keep every promise through churn and the crash of a
tenth? Is failover's p99 at most 20 s, and does a trainer make 90% of what it makes among 250?

One machine can't say. Three hundred such processes took 0.012 cores and 49 MB each, so 4,000 need 48 cores and up to
196 GB before anyone trains. Forty trainers add from 15 to 90 cores, since a step's rows then go in up to 8,000 messages.
The simulator knows nothing of memory, threads or the true cost of a message. So
[`four-thousand`](../scenarios/four-thousand.toml) needs 25 machines of 8 cores, and its twin of 250 members five.
