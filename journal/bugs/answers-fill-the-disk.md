# Answers that waited could take a disk's last byte

It was never released.

## How it showed

The transport alone, with the way to the log blocked for 3 s and its scratch file on a small file system. One run each, with the same result over HTTP/1.1 and HTTP/2:

| Free before | Answers at once | Least free | Calls |
| --- | --- | --- | --- |
| 1,500 MB | 300 of 900 KB; 2,000 of 30 KB; 2,000 of 200 KB | 1,245 MB | All whole, and all space given back |
| 20 MB | 300 of 900 KB | 1 to 6 MB | All whole |
| 20 MB | 2,000 of 30 KB, or of 200 KB | **0** | 1,221 to 1,910 broken |

A node whose log finds the disk full exits, and loses all its once calls.

## Cause

The first 32 to 64 KiB of each answer come unasked, and so are outside the quarter of the free space that the file is allowed.

## Fix

The file does not grow once it is larger than the free space. One lane then leaves half of what was free, and four a fifth. An answer that finds no room breaks its call, as on a full disk.

## Test

`SpoolTest`, which fails without that check.

## Cost

A system call for each 16 KiB by which the file grows. A flood that would just have fitted now loses some calls.
On the 20 MB, 8 to 10 MB now stayed free in every case, but 84 and 147 of the 300 large answers were broken, where none had been.

## Not tried

A slow disk. The file is never synced, but the kernel may hold up a writer, and that is the lane. A crash between creating the file and removing its name would leave an empty `answers*.tmp`.
