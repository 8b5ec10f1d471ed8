// Makes the calls of s3clients_test.go with the AWS SDK for JavaScript, on its default settings.
const { S3 } = require("@aws-sdk/client-s3");
const { createInterface } = require("node:readline");
const { Readable } = require("node:stream");

const Bucket = "team";
const clients = {};

async function call(s3, { Verb, Key, Text }) {
  const bytes = Buffer.from(Text);
  switch (Verb) {
    case "get":
      return (await s3.getObject({ Bucket, Key })).Body.transformToString();
    case "list":
      return (await s3.listObjectsV2({ Bucket, Prefix: Key })).Contents.map((o) => `${o.Key}=${o.Size}`).join();
    case "put":
      await s3.putObject({ Bucket, Key, Body: Text });
      break;
    case "stream":
      await s3.putObject({ Bucket, Key, Body: Readable.from([bytes.subarray(0, 9000), bytes.subarray(9000)]), ContentLength: bytes.length });
      break;
    case "copy":
      await s3.copyObject({ Bucket, Key, CopySource: encodeURIComponent(`${Bucket}/${Text}`) });
      break;
    case "delete":
      await s3.deleteObject({ Bucket, Key });
  }
  return "";
}

(async () => {
  for await (const line of createInterface({ input: process.stdin })) {
    const c = JSON.parse(line);
    const s3 = (clients[c.Endpoint + c.Session + c.Secret] ??= new S3({ endpoint: c.Endpoint, credentials: { accessKeyId: c.Session, secretAccessKey: c.Secret } }));
    console.log(JSON.stringify(await call(s3, c).catch(String)));
  }
})();
