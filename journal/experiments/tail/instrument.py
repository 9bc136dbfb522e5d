"""Writes traced copies of some source files to a folder: instrument.py CHECKOUT OUT [SPIKES.py ...]."""
import os, pathlib, re, sys

root, out = map(pathlib.Path, sys.argv[1:3])
sources = [p for p in root.glob('*/src/main/java/**/*.java')]
edited = {}


def sub(name, *pairs):
    [path] = [p for p in sources if str(p).endswith('/' + name + '.java')]
    text = edited.get(path) or path.read_text()
    for old, new in zip(pairs[::2], pairs[1::2]):
        assert old in text, (name, old)
        text = text.replace(old, new.replace('§', old).replace('Trace.', 'dev.fermata.core.port.Trace.'), 1)
    edited[path] = text


def during(label):
    return '{ int traced = Trace.enter(%s); try { § } finally { Trace.enter(traced); } }' % label


sub('ReplySender', 'var id = parsed.get().workflow();', '§ Trace.mark(id, "@post");')
sub('AnswerIntake', 'private void recordStamped(HomeCommand command, Consumer<HomeResponse> reply) {',
    '§ if (command.getInput().getPosted()) Trace.mark(command.getInput().getWorkflow(), "@home");')
sub('Coordinator', 'public Append begin(Append append) {', '§ Trace.mark(append.getWorkflow(), "@attempt");')
sub('SpaceLeader', 'private void prepare(Prepare prepare, Consumer<Verdict> reply) {',
    '§ Trace.mark(prepare.getContender().getWorkflow(), "@shard");',
    'chainOrder.onJudged(prepare);', 'Trace.mark(prepare.getContender().getWorkflow(), "@held"); §')
sub('PreparePhase', 'participant.awaited = false;', '§ Trace.mark(attempt.getContender().getWorkflow(), "@vote");',
    'open.position = position;', '§ Trace.mark(attempt.getContender().getWorkflow(), "@decide");')
sub('HomeMetrics', 'void ended(WorkflowState workflow) {', '§ Trace.mark(workflow.id(), "@ended");')
sub('Documents', 'static ByteString status(Status status) {', '§ if (status.hasEnding()) Trace.mark(status.getWorkflow(), "@ack");')
sub('Bench', 'var figures = Figures.of(history, window);', '''§
    long offset = rig.now() - System.nanoTime() / 1000;
    Trace.mark("", "@from", (window.beganAt() - offset) * 1000);
    Trace.mark("", "@until", (window.endedAt() - offset) * 1000);
    for (var story : Figures.dueIn(history, window)) {
      if (story.outcome().isEmpty() || story.replies().isEmpty() || story.calls().isEmpty()) continue;
      long seen = story.outcome().get().seenAt() - offset;
      Trace.mark(story.id(), "@due", (seen - Figures.answerToAck(story)) * 1000);
      Trace.mark(story.id(), "@sent", (story.replies().getFirst().sentAt() - offset) * 1000);
      Trace.mark(story.id(), "@seen", seen * 1000);
      Trace.mark(story.id(), "@submitted", (story.submission().get().beganAt() - offset) * 1000);
      Trace.mark(story.id(), "@called", (story.calls().getFirst().arrivedAt() - offset) * 1000);
    }
    Trace.flushOwn();''')
sub('LaneLoop', 'task.run();', during('task.getClass()'), 'writes.remove().run();', during('"write"'),
    'batchWindow.sleepAfterTurn(wokeAtNanos);', during('"rest"'))
sub('Lane', 'relayNetwork.receive(node, packet);', during('packet.getBodyCase().name()'))
sub('Applier', 'machine().save();', during('"save"'),
    'proposal.applied().accept(running.apply(proposal.command()));', during('"apply"'),
    'running.apply(parse(command));', during('"follower-applies"'))
for name, parts in ('space/Space', 'channels holds recent settled'), ('machine/Home', 'attempts retention'), ('WorkflowTable', 'cache unindexed histories'):
    for part in parts.split():
        sub(name, part + '.save();', during('"s-%s"' % part))
sub('AlignedTimer', 'task.run();', during('"tick"'))
sub('admission/Task', 'once.accept(permit);', during('flow.queue.priority.label()'))
sub('DiskThread', 'operation.accept(items);', during('"sync"'), 'afterBatch.accept(began);', during('"rest"'))
sub('SegmentWriter', 'writeBuffer();\n    file.force(false);', during('"disk"'))
sub('http/Netty', 'return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name), handlers);', '''
    return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name), executor -> {
      var real = handlers.newHandler(executor);
      return new io.netty.channel.IoHandler() {
        public void initialize() { real.initialize(); }
        public void prepareToDestroy() { real.prepareToDestroy(); }
        public void destroy() { real.destroy(); }
        public void wakeup() { real.wakeup(); }
        public boolean isCompatible(Class<? extends io.netty.channel.IoHandle> type) { return real.isCompatible(type); }
        public io.netty.channel.IoRegistration register(io.netty.channel.IoHandle handle) throws Exception { return real.register(handle); }
        public int run(io.netty.channel.IoHandlerContext context) {
          Trace.cpu();
          Trace.enter("poll");
          int count = real.run(new io.netty.channel.IoHandlerContext() {
            public boolean canBlock() { return context.canBlock(); }
            public long delayNanos(long now) { return context.delayNanos(now); }
            public long deadlineNanos() { return context.deadlineNanos(); }
            public boolean shouldReportActiveIoTime() { Trace.enter("sockets"); return false; }
          });
          Trace.enter("netty");
          return count;
        }
      };
    });''', 'public static boolean usesEpoll(EventLoop loop) {', '§ if (loop instanceof IoEventLoop any) return any.isCompatible(io.netty.channel.epoll.EpollIoHandle.class);')

for spikes in sys.argv[3:]:
    exec(open(spikes).read())
for path, text in edited.items():
    (out / path.name).write_text(text)
