// Preloaded into a node, this makes each fdatasync take at least SYNC_MICROS.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int fdatasync(int file) {
  const long timer_slack_micros = 55;
  struct timespec end;
  clock_gettime(CLOCK_MONOTONIC, &end);
  long nanos = end.tv_nsec + 1000 * (atol(getenv("SYNC_MICROS")) - timer_slack_micros);
  end.tv_sec += nanos / 1000000000;
  end.tv_nsec = nanos % 1000000000;
  int result = syscall(SYS_fdatasync, file);
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL);
  return result;
}
