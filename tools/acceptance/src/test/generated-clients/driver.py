"""Runs GeneratedClientTest's commands with the generated Python client.

Arguments: the gateway's URL, the CA file and the token file. Each input line is a JSON command,
and each output line is its JSON result.
"""

import base64
import json
import re
import sys
import uuid
from pathlib import Path

import openapi_client


def execute_command(api, command):
    arguments = {key: value for key, value in command.items() if value is not None}
    operation = re.sub("(?=[A-Z])", "_", arguments.pop("operation")).lower()
    if operation in ("store_record", "delete_record"):
        arguments["idempotency_key"] = str(uuid.uuid4())
    if "body" in arguments:
        arguments["envelope"] = openapi_client.Envelope(
            body_base64=arguments.pop("body"), media_type=arguments.pop("media_type", None)
        )
    try:
        response = getattr(api, operation + "_with_http_info")(**arguments)
    except openapi_client.ApiException as error:
        return {"status": error.status}
    is_binary = isinstance(response.data, bytes)
    return {
        "status": response.status_code,
        "etag": response.headers.get("etag"),
        "body": base64.b64encode(response.data).decode() if is_binary else None,
    }


def main():
    url, ca_file, token_file = sys.argv[1:]
    configuration = openapi_client.Configuration(
        host=url, ssl_ca_cert=ca_file, access_token=Path(token_file).read_text().strip()
    )
    api = openapi_client.DefaultApi(openapi_client.ApiClient(configuration))
    for line in sys.stdin.buffer:
        print(json.dumps(execute_command(api, json.loads(line))), flush=True)


if __name__ == "__main__":
    main()
