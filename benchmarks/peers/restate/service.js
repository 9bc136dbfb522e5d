// The purchase as a Restate workflow. Each account is a virtual object, so taking stock and taking
// escrow are separate invocations: both happen, but not atomically.
import cluster from "node:cluster";
import http2 from "node:http2";
import * as restate from "@restatedev/restate-sdk";
import { callsOf, decide, page } from "../tidewell.js";

const { all } = restate.RestatePromise;
const balanceOf = async (ctx) => (await ctx.get("balance")) ?? Number(process.env.OPENING_BALANCE);

const account = (name) =>
  restate.object({
    name,
    handlers: {
      add: async (ctx, amount) => {
        const balance = (await balanceOf(ctx)) + amount;
        if (balance < 0) throw new restate.TerminalError(`${name} ${ctx.key} is short`, { errorCode: 422 });
        ctx.set("balance", balance);
      },
      balance: restate.handlers.object.shared(balanceOf),
    },
  });
const accounts = { stock: account("stock"), escrow: account("escrow") };
const at = (ctx, channel, key) => ctx.objectClient(accounts[channel], key);

const purchase = restate.workflow({
  name: "workflows",
  handlers: {
    run: async (ctx, { input }) => {
      const approval = ctx.awakeable();
      const steps = callsOf(ctx.key, input, approval.id).map(([name, call]) => ctx.run(name, call));
      const [verdict, ...answers] = await all([approval.promise, ...steps]);
      const status = decide(ctx.key, input, verdict, answers);
      if (status.result) {
        await all([
          ...input.lines.map(({ item, quantity }) => at(ctx, "stock", item).add(-quantity)),
          at(ctx, "escrow", input.buyer).add(-status.result.amount),
        ]);
      }
      return status;
    },
  },
  // Longer than the wait for an approval, so that no purchase pays for suspension and replay.
  options: { inactivityTimeout: { seconds: 5 } },
});

const reads = restate.service({
  name: "reads",
  handlers: {
    run: async (ctx, { queries }) =>
      page(queries, await all(queries.map(({ channel, key }) => at(ctx, channel, key).balance()))),
  },
});

if (cluster.isPrimary) {
  for (let i = 0; i < Number(process.env.WORKERS); i++) cluster.fork();
} else {
  // With few streams on each, Restate opens more connections, which spreads the load over the workers.
  const options = { maxSessionMemory: 1000, settings: { maxConcurrentStreams: 32 } };
  const services = [purchase, reads, ...Object.values(accounts)];
  http2
    .createServer(options, restate.createEndpointHandler({ services }))
    .listen(Number(process.env.PORT), "127.0.0.1");
}
