# Where the time goes

## Questions for separate machines

One machine shares its page cache, its disk and its cores among all tiers, and its links are proxies without slow start.

1. On 30 hosts: what does a one-core host spend on a job when it holds a fifth of the tip, and do stores in three regions keep a read of main at one round trip on real TCP?
2. On the same: can a host run its share of the large jobs at all, and what do they do to the small ones?
3. On 1,000 machines: at the full fan-out, is the limit the hosts' core, the region caches' cores, their disks, or a few slow machines?
