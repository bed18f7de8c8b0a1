# Dialling the dead cheaply

**Decision.** A dial to a peer whose last dials failed sends each packet once, and repeats it half as often for each failure.
After a third of 60 DHT nodes vanish, each of the others settles at 21 kbit/s instead of 109 (`the_dead_get_cheap`, one seed).

## The problem

Upkeep rose thirtyfold after a mass departure, and stayed there. The DHT retries one silent peer every 4 s, which was meant to be
a small fixed cost. But each retry was a dial of 10 s that repeated a full packet every 1.1 s, twice over and by every route.

## Why this way

Retrying less often would slow the healing of a partition, so we left that alone and made each try cheaper. A call that arrives
during a slow dial has it repeated within 1.1 s. So the cost falls only on a call that was already waiting when its peer came back
unannounced: it may wait for the next dial, up to 10 s.

What is left is one padded handshake every 4 s, directly and through two members. We have not measured a swarm of a thousand again.
