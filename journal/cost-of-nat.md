# What symmetric NAT costs

**Decision.** A leader gives no parts to the members that most others would reach through relays, while others have room.
That ends the timeouts and late joins. The rate is then at the limit of the open members' uplinks: about 75% of an open
swarm's with a quarter behind symmetric NAT, and 36% with 70%. We had aimed at 85% and 60%, which no placement can reach.
