# The hollow loom

## Questions for a cluster, written beforehand

1. What do `loom`'s kernels cost on the kind of machine that ran the real 200, quiet and with its other cores in use? The
   development machine is too busy to say: it gave 17.7 ms a token.
2. Do 200 hollow peers at real speed give the real run's table within a fifth?
3. Does one machine of 32 cores keep up with them on a slowed clock, and give the same table?
