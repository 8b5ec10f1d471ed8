// An agent on the TypeScript SDK, whose second read of a budget is cancelled after the gateway has answered it.
const { Client } = require("@modelcontextprotocol/sdk/client/index.js");
const { StreamableHTTPClientTransport } = require("@modelcontextprotocol/sdk/client/streamableHttp.js");

async function main(/** @type {string} */ base) {
  const setBudget = (/** @type {string} */ body) => fetch(`${base}/s/ann/v1/shards/budget`, { method: "PUT", body });
  const abort = new AbortController();
  let onNotice = () => {};
  const noticed = new Promise((resolve) => (onNotice = () => resolve(undefined)));
  let loseAnswer = false;

  /** @type {typeof fetch} */
  async function unreliable(url, init) {
    const losing = loseAnswer;
    loseAnswer = false;
    const response = await fetch(url, init);
    if (losing) {
      await response.text();
      abort.abort(); // the SDK does what it does on a timeout
      return new Promise(() => {});
    }
    if (String(init?.body).includes("notifications/cancelled")) onNotice();
    return response;
  }

  const client = new Client({ name: "test", version: "1" });
  await client.connect(new StreamableHTTPClientTransport(new URL(`${base}/s/bob/mcp`), { fetch: unreliable }));
  console.log((await client.listTools()).tools.map((tool) => tool.name).join(" "));

  const read = { name: "read", arguments: { shard: "budget", since: null } };
  const showBudget = async () => console.log((await client.callTool(read)).content[0].text.split("\n")[1]);
  async function writePlan() {
    const result = await client.callTool({ name: "commit", arguments: { writes: [{ shard: "plan", content: "spend" }] } });
    console.log(result.isError ? JSON.parse(result.content[0].text).code : "accepted");
  }

  await setBudget("900 €");
  await showBudget();
  await setBudget("300 €");
  await writePlan();

  loseAnswer = true;
  await client.callTool(read, undefined, { signal: abort.signal }).catch(() => console.log("cancelled the read"));
  await noticed;
  await writePlan();

  await showBudget();
  await writePlan();

  const found = await client.callTool({ name: "search", arguments: { regex: "\\d+ €" } });
  console.log(JSON.parse(found.content[0].text).matches[0].lines[0].text);
  await fetch(`${base}/s/ann/v1/shards/hotel`, { method: "PUT", body: "80 €" });
  await writePlan();
  await client.close();
}

main(process.argv[2]);
