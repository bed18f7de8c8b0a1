# A VPN that came up cut a node off

**The bug.** A node answers each peer from the address at which it was called, since a peer's router lets in nothing else. When a VPN takes the default route, packets still arrive at
the old address, but whatever leaves from it is dropped in the tunnel. Each arrival renewed the choice, so the node stayed cut off.

**The fix.** The socket can't know which of the machine's addresses work, but the transport knows whose packets go unacknowledged. While a peer doesn't hear us, each packet for it also
leaves from the address that the system chooses. The peer follows whichever copy arrives. A machine with one address sends nothing more.

| rejected, by argument | why |
| --- | --- |
| Forget the choices when the system's route changes | The next packet renews them, and a node that starts under a VPN sees no change. |
| Never answer from an address that the route has left | A server with two addresses must still answer at the one in its invite. |
| Send a copy by the system's route every second, to everyone | After any lost packet, a peer would follow the copy to a temporary IPv6 address. |
