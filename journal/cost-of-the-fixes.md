# What the fixes of 0.3.0 to 0.6.0 cost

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

The same comparison of 68fa969 and f51333ce:

| Median (range) | 0.2.0 | 0.4.0 |
|---|---|---|
| Lands per second | 9,556 (7,370 to 10,381) | 8,688 (8,557 to 10,037) |
| New checkout of 300 files, p50 in ms | 20.2 (17.6 to 22.9) | 18.8 (17.9 to 18.9) |
| Checkout in place, p50 in ms | 29.0 (26.6 to 31.7) | 116 (108 to 118) |
| Imported commits per second | 302 (211 to 314) | 211 (202 to 220) |

A checkout in place, which is one into an empty working directory, takes four times as long. It now links every file into a substitute, so that a kill
leaves one whole changeset (W14). That fix was not timed alone here.

The same comparison of 68fa969 and b1ff3ca8. The first run of 0.2.0 waited for its virtual processors, and has the lowest rates:

| Median (range) | 0.2.0 | 0.5.0 |
|---|---|---|
| Lands per second | 8,862 (4,705 to 10,082) | 8,616 (7,658 to 9,795) |
| New checkout of 300 files, p50 in ms | 19.4 (19.0 to 22.7) | 19.2 (17.9 to 19.3) |
| Checkout in place, p50 in ms | 28.3 (27.9 to 33.0) | 117 (109 to 117) |
| Imported commits per second | 305 (204 to 343) | 201 (187 to 217) |

These runs do not cover `piton commit`, which now takes two requests instead of one (D34).

The same comparison of 68fa969 and dfaa2bcc:

| Median (range) | 0.2.0 | 0.6.0 |
|---|---|---|
| Lands per second | 10,405 (8,259 to 10,929) | 8,657 (8,597 to 10,488) |
| New checkout of 300 files, p50 in ms | 19.2 (18.1 to 20.8) | 19.5 (18.0 to 19.9) |
| Checkout in place, p50 in ms | 26.1 (24.1 to 26.7) | 106 (105 to 118) |
| Imported commits per second | 332 (266 to 332) | 224 (203 to 246) |

The median land rate is 17% lower, but the ranges overlap. The three runs that waited over 8 s for their virtual processors, two of them of 0.6.0, have the three lowest rates.
So these runs do not show what a land costs. They do not cover the land of a draft, which now takes a lock (D41).
