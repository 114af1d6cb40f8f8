# What the fixes of 0.3.0 cost

0.2.0 (68fa969) and ca86a750 ran alternately, three times each, on one idle machine of 32 cores:

```sh
piton sim bench --sections checkout,lands --scale 0.1 --duration 3 --land-duration 6 --samples 10
```

| Median (range) | 0.2.0 | 0.3.0 |
|---|---|---|
| Lands per second | 9,652 (7,479 to 10,458) | 9,468 (8,529 to 9,918) |
| New checkout of 300 files, p50 in ms | 19.2 (18.3 to 20.7) | 19.6 (19.2 to 20.0) |
| Checkout in place, p50 in ms | 27.9 (24.6 to 28.5) | 30.7 (28.5 to 34.2) |
| Imported commits per second | 314 (236 to 321) | 210 (192 to 225) |

Only the last two medians are outside the earlier range. An import now compares every changeset with its commit. The runs are short, and cover no
rebase and no `piton land`.
