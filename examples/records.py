#!/usr/bin/env python3
"""Stores, fetches, conditionally replaces and deletes a record, with failover and safe retries.

Usage: records.py CLUSTER_JSON
"""

import http.client
import json
import ssl
import sys
import time
import urllib.parse
import uuid
import zlib
from pathlib import Path

MAX_ATTEMPTS = 8


class RefusedError(Exception):
    """The request had no effect and never will."""


class OutcomeUnknownError(Exception):
    """The store or delete may have taken effect."""


class Vault:
    def __init__(self, cluster_file):
        cluster = json.loads(Path(cluster_file).read_text())
        self.addresses = [urllib.parse.urlsplit(url).netloc for url in cluster["gateway_urls"]]
        self.tls = ssl.create_default_context(cafile=cluster["ca_file"])
        self.token = Path(cluster["token_file"]).read_text().strip()

    def send_request(self, method, record_id, body=None, if_match=None):
        """Returns (status, ETag, body) for a success, 404 or 412, and raises otherwise.

        body is bytes, text (stored as UTF-8) or a file that is open in binary mode.
        """
        if hasattr(body, "read"):
            body = body.read()
            if isinstance(body, str):
                raise TypeError("body is a file in text mode, which may change its bytes; open it with 'rb'")
        if isinstance(body, str):
            body = body.encode()
        if not isinstance(body, (bytes, bytearray, memoryview, type(None))):
            raise TypeError(f"body is a {type(body).__name__}; give bytes, which a retry can send again")
        if if_match == "":
            raise ValueError("if_match is empty; give the record's ETag")
        path = "/v1/records/" + urllib.parse.quote(record_id, safe="")
        is_write = method in ("PUT", "DELETE")
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Vadelma-Id-CRC32": f"{zlib.crc32(record_id.encode()):08x}",
        }
        if is_write:
            headers["Idempotency-Key"] = str(uuid.uuid4())
            # A proxy may repeat a PUT or DELETE and pass on only the last refusal. It does not repeat a POST.
            headers["Vadelma-Method"] = method
            method = "POST"
        if if_match:
            headers["If-Match"] = if_match
        outcome_unknown = False
        for attempt in range(MAX_ATTEMPTS):
            address = self.addresses[attempt % len(self.addresses)]
            connection = http.client.HTTPSConnection(address, context=self.tls, timeout=10)
            is_sent = False
            try:
                if is_write and not outcome_unknown:
                    # Gateways refuse an attempt that arrives so long after this time that the key may be forgotten.
                    headers["Vadelma-Start-Time"] = fetch_cluster_time(connection)
                is_sent = True
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                if response.length is None and not response.chunked:
                    raise http.client.HTTPException("the response has no length, so it may be truncated")
                content = response.read()
                status = response.status
                # Only a gateway's answer for the record has this header. A proxy's 404 lacks it.
                if response.getheader("Vadelma-Shard") and (status < 300 or status in (404, 412)):
                    return status, response.getheader("ETag"), content
                cause = f"status {status}: {content.decode(errors='replace')}"
                is_gateway_error = b'"urn:vadelma:problem:' in content
                if is_gateway_error and status < 500 and status not in (408, 429):
                    break
                outcome_unknown |= is_write and not (is_gateway_error and status in (408, 429, 503))
            except (OSError, http.client.HTTPException) as error:
                cause = repr(error)
                outcome_unknown |= is_write and is_sent
            finally:
                connection.close()
            time.sleep(0.05 * 2**attempt)
        raise OutcomeUnknownError(cause) if outcome_unknown else RefusedError(cause)


def fetch_cluster_time(connection):
    connection.request("GET", "/v1/time")
    response = connection.getresponse()
    response.read()
    cluster_time = response.getheader("Vadelma-Time")
    if cluster_time is None:
        raise http.client.HTTPException(f"status {response.status} of GET /v1/time is not from a gateway of 0.4.0 or later")
    return cluster_time


def main():
    vault = Vault(sys.argv[1])
    record_id = "Patient/python-example"
    _, etag, _ = vault.send_request("PUT", record_id, b'{"name":"Aino"}')
    vault.send_request("PUT", record_id, b'{"name":"Aino Virtanen"}', if_match=etag)
    print(vault.send_request("GET", record_id)[2].decode())
    print("delete with the old ETag:", vault.send_request("DELETE", record_id, if_match=etag)[0])
    vault.send_request("DELETE", record_id)
    print("fetch after the delete:", vault.send_request("GET", record_id)[0])


if __name__ == "__main__":
    main()
