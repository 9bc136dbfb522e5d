// Puts stock and reads it back, through types that were generated from the OpenAPI file.
import createClient from "openapi-fetch";
import type { paths } from "./target/fermata.js";

const fermata = createClient<paths>({ baseUrl: process.argv[2] ?? "http://127.0.0.1:7100" });

const delivery = await fermata.PUT("/v1/transactions/{id}", {
  params: { path: { id: "delivery-1" } },
  body: { put: [{ channel: "stock", key: "i7", tuple: { colour: "red" }, count: 41 }] },
});
if (delivery.data?.state !== "committed") {
  throw new Error(delivery.error?.detail ?? "The delivery did not commit.");
}

const snapshot = await fermata.POST("/v1/reads", {
  body: { queries: [{ channel: "stock", match: { colour: "red" } }], limit: 100 },
});
for (const row of snapshot.data?.results[0] ?? []) {
  console.log(`${row.key}: ${row.count} in ${row.tuple.colour}`);
}

export function startPurchase(id: string, buyer: string) {
  return fermata.PUT("/v1/workflows/{id}", {
    params: { path: { id } },
    body: { type: "purchase", input: { buyer } },
  });
}
