"""Makes the calls of s3clients_test.go with boto3, on its default settings."""
import functools
import io
import json
import sys

import boto3
from botocore.exceptions import ClientError


@functools.cache
def client(endpoint, session, secret):
    return boto3.client("s3", endpoint_url=endpoint, aws_access_key_id=session, aws_secret_access_key=secret)


def call(s3, verb, key, text):
    if verb == "get":
        return s3.get_object(Bucket="team", Key=key)["Body"].read().decode()
    if verb == "list":
        return ",".join(f"{o['Key']}={o['Size']}" for o in s3.list_objects_v2(Bucket="team", Prefix=key)["Contents"])
    if verb == "put":
        s3.put_object(Bucket="team", Key=key, Body=text)
    elif verb == "stream":
        s3.upload_fileobj(io.BytesIO(text.encode()), "team", key)
    elif verb == "copy":
        s3.copy_object(Bucket="team", Key=key, CopySource={"Bucket": "team", "Key": text})
    elif verb == "delete":
        s3.delete_object(Bucket="team", Key=key)
    return ""


for line in sys.stdin:
    c = json.loads(line)
    try:
        result = call(client(c["Endpoint"], c["Session"], c["Secret"]), c["Verb"], c["Key"], c["Text"])
    except ClientError as error:
        result = str(error)
    print(json.dumps(result), flush=True)
