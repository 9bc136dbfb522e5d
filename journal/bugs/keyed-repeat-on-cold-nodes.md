# A keyed repeat came after its answer was recorded, on cold nodes

Open, and not explained.

## How it showed

`ChaosIT` failed at `13af7839`, with `--replicas=5 --node-flag=--run-elsewhere` and seed 160755046632690: one `FETCHED_ONCE` among 694,158 calls, and no other violation.
A keyed quote reached its service, with the same key and bytes, later after its recorded answer than the checker allows for a request in flight.

The home had logged `supplier/quote failed at attempt 1 (the stream was reset with error 0); next in 33 ms`. The repeat arrived 4.9 s after that line.
This was during the run's first faults, when the nodes were cold, purchases waited up to 23 s, and the rest of the suite had just started beside it.
`ChaosIT` had passed at `2e159650`, `015e9510` and `023f48e3`.

## Suspects, none of them checked

- The sender or the stub service was starved of CPU, and so acted like a frozen worker, which the checker cannot see. The runner books 12 cores for `ChaosIT`, which uses about 18.
- The new HTTP/2 client holds a request that waits for a stream or a connection, and does not drop it once its answer is recorded.
- A reset with `NO_ERROR` is taken for a failed attempt although the response had come.

The test was not changed or run again.
