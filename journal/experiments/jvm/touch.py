#!/usr/bin/env python3
"""touch.py GIB...: says how long Linux takes to hand out so much memory, which it then takes back."""
import mmap, sys, time

POPULATE_WRITE = 23
for gib in map(int, sys.argv[1:]):
    began = time.time()
    with mmap.mmap(-1, gib << 30, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE)
        memory.madvise(POPULATE_WRITE)
    print(f"{gib} GiB took {time.time() - began:.1f} s")
