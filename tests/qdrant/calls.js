// Makes the calls that standard input lists with Qdrant's JavaScript client, and prints their results.
const { QdrantClient } = require("@qdrant/js-client-rest");
const { readFileSync } = require("node:fs");

async function main(url) {
  const client = new QdrantClient({ url });
  const results = [];
  for (const [method, ...parameters] of JSON.parse(readFileSync(0, "utf8"))) {
    results.push(await client[method](...parameters));
  }
  console.log(JSON.stringify(results));
}

main(process.argv[2]);
