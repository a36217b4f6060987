// Times the calls on standard input through the TypeScript SDK: node sdk.mjs PATH_OF_THE_SDK URL

const { process } = /** @type {any} */ (globalThis);
const { Turbopuffer } = await import(process.argv[2]);
const client = new Turbopuffer({ baseURL: process.argv[3], maxRetries: 0 });

let calls = "";
for await (const chunk of process.stdin.setEncoding("utf8")) calls += chunk;

/** @type {[number, object][]} */
const timed = [];
for (const [name, method, body] of JSON.parse(calls)) {
  const began = performance.now();
  const call = client.namespace(name)[method === "multi_query" ? "multiQuery" : method](body);
  const reply = await call.catch((/** @type {Error} */ refusal) => ({ error: refusal.message }));
  timed.push([performance.now() - began, reply]);
}
console.log(JSON.stringify(timed));
