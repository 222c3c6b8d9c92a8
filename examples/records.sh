#!/usr/bin/env bash
# Stores, fetches, conditionally replaces and deletes a record with curl.
# Usage: records.sh GATEWAY_URL CA_FILE TOKEN_FILE
set -euo pipefail
url=$1/v1/records/Patient/curl-example
ca_file=$2
token=$(<"$3")

# The token goes through a pipe, so that the process list does not show it.
call_vault() {
  curl --silent --show-error --cacert "$ca_file" \
    --header @<(printf 'Authorization: Bearer %s' "$token") "$@" "$url"
}

call_vault --fail --request PUT --data-binary '{"name":"Aino"}' --header 'Content-Type: application/json'
etag=$(call_vault --fail --head | sed -n 's/^etag: *\("[^"]*"\).*/\1/Ip')

# --retry is safe on a store only with an idempotency key. With the start time, gateways refuse
# an attempt that is delayed until the key may be forgotten.
start_time=$(call_vault --fail --head | sed -n 's/^vadelma-time: *\([0-9a-f-]*\).*/\1/Ip')
call_vault --fail --request PUT --data-binary '{"name":"Aino Virtanen"}' \
  --header 'Content-Type: application/json' --header "Vadelma-Start-Time: $start_time" \
  --header "If-Match: $etag" --header "Idempotency-Key: rename-$etag" --retry 5
call_vault --fail --write-out '\n'

call_vault --request DELETE --header "If-Match: $etag" \
  --output /dev/null --write-out 'delete with the old ETag: %{http_code}\n'
call_vault --fail --request DELETE
call_vault --output /dev/null --write-out 'fetch after the delete: %{http_code}\n'
