# Refusing a storm that overflows the downlink

**The decision.** A client refuses its own calls, as `busy`, when it has more in flight to an overloaded host than that host accepted from it in the last 1.2 s.
With eight callers offering 64 Mbps to a host with 46 down and 12 up, refusals rose from 3% of the storm's failures to 99.7%, and its answers from 668 to 1,055.

**The problem.** [The outside check](outside-check.md) once failed with that storm (seed 23: 46% of failures were timeouts, where 20% are allowed), and the storm was then cut to 70% of the downlink (`7e62028`),
on the argument that a call which the downlink drops can't be refused. That is true of the host, and not of the caller's client, which sees the same overload. The check storms with 64 Mbps again.

We wrote the same storm as a test on virtual time, `a_storm_that_overflows_the_downlink_is_refused_too`, with three hosts' links, and four modest callers who must get 90% of their answers. Each cell is one run of 7,200 storming and 360 modest calls.

| | link, up and down | answered | refused | timed out, or congested | modest calls answered |
| --- | --- | --- | --- | --- | --- |
| Before | 12, 46 | 668 | 195 | 6,337 | 351 |
| Throttling, once a host that has lately answered refuses or times out | 12, 46 | 1,059 | 6,124 | 17 | **291** |
| and the host lets callers far below the median wait longest | 12, 46 | 1,055 | 6,126 | 19 | 335 |
| | 40, 12 | 311 | 3,483 | **3,406** | 305 |
| and a timeout counts whenever the host still sends packets | 40, 12 | 849 | 5,650 | 701 | 326 |
| | 10, 10 | 665 | 5,810 | 725 | **323** |

The last miss was the throttle's own: a modest caller with three small calls a second had more than four in flight. Small messages now get a larger allowance, and all three links pass.

**Wrong guesses.** That a host which accepts nothing must be dead: on a narrow downlink the first seconds of the storm leave no call whole, so the throttle never began. And that the modest callers of the last row were
refused by the host, so that letting them wait longer still would help. It changed nothing.

**The limit.** The calls made before the first sign of overload still time out, which is about 3 s of them on a narrow downlink. A program that doesn't use our client can still fill a link, as any flood can.

**Not built.** Rejecting at random, by the ratio of requests to accepts, as Google's SRE book describes. By argument, with its usual factor of 2 half of what is sent still fails, and on a narrow downlink it fails by timing out.

## Rows

A storm's calls are larger than others, so a host's answers a second understate what it does. Reports now count its rows too, the storm's included. On real processes, one run each:

| `hot` | each stormed host's rows a second, during ÷ before | its answers | failures that were refusals |
| --- | --- | --- | --- |
| as it is (seed 61; every promise held) | 1.18 | 0.95 | 99.7% |
| 4 hosts at once, 512 rows a call, 150% of each downlink (seed 62; no promise broken, but void on a crowded machine) | 1.88 to 2.00 | 0.29 to 0.80 | 94.8% |
