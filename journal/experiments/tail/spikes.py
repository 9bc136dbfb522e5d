# gap=MS: starts are served in passes, so far apart, after the turn's writes. n=N: so many in one turn.
# adapt=MS: that number doubles in this time while starts stay behind, and else shrinks at a quarter of the speed.
# lazy: what a pass writes waits for the next turn's writes.
sub('LaneScheduler', '    if (queue.priority.mayRest() && tenant.isResting()) {', '''
    boolean gated = queue.priority == Priority.START && Trace.on("gap");
    if (gated && startsLeft <= 0) {
      passSoon();
      return false;
    }
§''', '    tenant.started(queue.priority);', '§ startsLeft -= gated ? 1 : 0;',
    '  private void yieldToLoop() {', '''
  private long startsLeft, passBeganAt;
  private boolean passIsDue, inPass;
  private final double[] perTurn = {4, 4};
  private double credit;
  private long adaptedAt;

  private void passSoon() {
    if (!passIsDue) {
      passIsDue = true;
      loop.after(inPass ? 0 : Math.max(0, passBeganAt + Trace.value("gap", 0) - loop.millis()), () -> {
        long now = loop.millis();
        passBeganAt = inPass ? passBeganAt : now;
        startsLeft = Trace.value("n", 1000);
        if (Trace.on("adapt")) {
          double seconds = Math.min(now - adaptedAt, 50) / (double) Trace.value("adapt", 1000);
          adaptedAt = now;
          int at = Trace.value("gap", 0) > 0 ? 1 : 0;
          boolean behind = now - passBeganAt > 25;
          perTurn[at] = Math.max(1, perTurn[at] * Math.pow(2, behind ? seconds : -seconds / 4));
          startsLeft = (long) (credit += perTurn[at]);
          credit -= startsLeft;
        }
        if (Trace.on("lazy")) loop.lazy();
        while (waiting > 0 && startsLeft > 0 && serveOne(now, false)) {}
        inPass = startsLeft == 0 && waiting > 0;
        startsLeft = 0;
        passIsDue = false;
        if (waiting > 0) passSoon();
      });
    }
  }
§''')
sub('port/Loop', 'public interface Loop {', '§ default void lazy() {}')
# flush: writes what the sockets' handlers have queued before the turn's tasks.
# poll: reads the sockets between any two turns.
sub('LaneLoop', '  private void turn() {', '''
  private boolean lazy;

  @Override
  public void lazy() {
    lazy = true;
  }

§
    while (Trace.on("flush") && !lazy && !writes.isEmpty()) {
      int traced = Trace.enter("write"); writes.remove().run(); Trace.enter(traced);
    }''', '    // Late tasks also run', '''    if (lazy) {
      lazy = false;
      turnIsDue = false;
      thread.schedule(this::askForTurn, 0, NANOSECONDS);
      return;
    }
§''')
# sync=MICROS and rest=MICROS: the windows.
sub('BatchWindow', 'beganAtNanos + syncNanos', 'beganAtNanos + Trace.value("sync", syncNanos / 1000) * 1000',
    'beganAtNanos + turnNanos', 'beganAtNanos + Trace.value("rest", turnNanos / 1000) * 1000')
# PIN=always pins busy lanes whatever they wait, and never lets other threads onto their cores. PIN=never never does.
if os.environ.get('PIN') == 'always':
    sub('LanePinning', 'wait > NOTABLE_WAIT && periodsUntilTrial == 0', 'true', 'wait >= Math.min(unpinnedWait, MAX_PINNED_WAIT)', 'false',
        'periodsOfSpilling > 0 || spare', 'spare')
if os.environ.get('PIN') == 'never':
    sub('LanePinning', 'wait > NOTABLE_WAIT', 'false')
