# IPv6

**Decision.** A contact has an address in each family, and each is observed and tested by itself. A dial tries both. A
node without IPv4 sends its IPv4 packets through one of its own relays that has both families.

## The problem

A home behind a carrier's NAT couldn't found a run, and two such homes could talk only through a relay, although both
usually have IPv6. Invites dropped IPv6 addresses, and a node's socket had one family.

## Choices

Only the first option in each row was built. The others were reasoned about.

| question | chosen | rejected |
| --- | --- | --- |
| sockets | One for each family, on one port. IPv4's is as it was. | One socket with mapped addresses. Systems differ in how it chooses a source address. |
| our IPv6 address | The system names it, and peers may correct that. | Peers alone. Two nodes that met by IPv4 would never learn that they share IPv6. |
| which of several | The one at which the node was last called. | The system's choice. That is a temporary address, so a founder would be tested at one address and advertise another. |
| whether we have IPv4 | By what has arrived in 30 s. | By the routing table. A route may lead nowhere. |
| no family in common | The sender's own relay, at the socket, as for [a full router](flows.md). | A relay of each family in every contact. Open IPv4 nodes would need relays, and every contact would grow for the sake of a few members. |
| packets over 1,280 bytes | Two halves, for one hop. | IP's fragments, which firewalls drop. Smaller packets, which QUIC forbids. |

## What had to agree

- Both ends of a connection must rank routes alike. They reach a bridge by different families, so they rank it by the
  first address in its contact.
- `hivemesh export` calls its own node at 127.0.0.1, and that caller's dial-back always arrives. A node with only IPv6
  would have taken itself for open to IPv4. So a family that only loopback has seen doesn't count beside another.
- A dial-back goes to the address at which the helper sees us, or it could be aimed at anyone. So a family can be tested
  only over a connection in that family, and a node that has none pings a peer's other address every 5 s.

## Evidence

On virtual time, with every link at 1,280 bytes, all 81 pairs of three choices of family and three kinds of router connect. Every pair that
shares IPv6 ends up direct. `scripts/ipv6-drill` does the like with real processes behind Linux's NAT and firewall.
Twenty whole nodes, half with both families and a fifth with only IPv6, had no late join among 72.

One test failed when nodes began to move a second connection to IPv4, to find out whether their NAT is symmetric. A
dial-back whose connection changes family goes to the wrong address. So none is moved during a test, and a result counts only in its own family.
