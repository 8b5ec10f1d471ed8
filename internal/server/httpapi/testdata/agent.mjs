// Two agents collide and one recovers. usage: node agent.mjs URL
const url = process.argv[2];

async function send(session, method, path, body) {
  const answer = await fetch(url + path, { method, body, headers: { "Agent-Session": session } });
  console.log(String(answer.status));
  return answer.text();
}

const commit = (session, write) =>
  send(session, "POST", "/v1/commits", JSON.stringify({ writes: [{ shard: "plans/café 1", ...write }] }));

const shard = "/v1/shards/plans/café 1";
await commit("ann", { content: "a=é\r\n" });
await send("bob", "GET", shard);
await commit("ann", { append: "b&c\n" });
const rejection = JSON.parse(await send("bob", "PUT", shard, "lost"));
await send("bob", "GET", rejection.stale[0].diff);
await commit("bob", { edits: [{ old: "b&c", new: "😀" }] });
await send("bob", "PUT", shard, "x".repeat(5_000_000));
process.stdout.write(await send("bob", "GET", shard));
