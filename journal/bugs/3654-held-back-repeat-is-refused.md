# 3654. The repeat of a committed workflow gets 429 (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** While starts of a type were held back for a service's rate, a client repeated six starts that had long committed, with `Fermata-Repeat: true`. Each got 429 or 503 after 4 s, in place of its status.

**Cause.** `ClientStart.arrive` looks a repeat up only if its own lane's window is full. Otherwise it goes to its home as a new start, and `ShardAdmission.queueStart` puts it behind the shut gate without asking whether the workflow exists. This comes from reading the code, and no fix has been tried.

**Test.** `HeldBackRepeatTest` has a case that is expected to fail. Its control, which passes, holds no starts back.
