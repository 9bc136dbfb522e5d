"""Notes ten times a second how long each thread of the traced processes has run and waited, and on how many cores it may run."""
import glob, os, re, time

folder = os.environ['TRACE']
os.sched_setaffinity(0, [int(os.environ.get('SAMPLER_CORE', max(os.sched_getaffinity(0))))])
with open(folder + '/threads', 'w') as out:
    names = {}
    while True:
        time.sleep(0.1 - time.monotonic() % 0.1)
        now = time.monotonic_ns()
        for pid in {os.path.basename(path).split('.')[0] for path in glob.glob(folder + '/*.gc')}:
            try:
                for thread in os.listdir(f'/proc/{pid}/task'):
                    task = f'/proc/{pid}/task/{thread}/'
                    if names.get(thread, 'java') == 'java':
                        names[thread] = open(task + 'comm').read().strip().replace(' ', '_')
                        if re.match(os.environ.get('IDLE', '$^'), names[thread]):
                            os.sched_setscheduler(int(thread), os.SCHED_IDLE, os.sched_param(0))
                    ran, waited, _ = open(task + 'schedstat').read().split()
                    print(now, pid, thread, names[thread], ran, waited, len(os.sched_getaffinity(int(thread))), file=out)
            except (OSError, ValueError):
                pass
        out.flush()
