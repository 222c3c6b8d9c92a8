# Objects state additionalProperties, because generated Java clients otherwise reject unlisted keys.
# Writes repeat the Id parameter, because generators otherwise put Idempotency-Key before it.
openapi: 3.1.0
info:
  title: Vadelma Vault
  version: "1"
  description: >-
    Any gateway accepts any request, over HTTP/1.1 or HTTP/2. A 4xx or 503 response means that the
    request had no effect and never will. After a 504 or a lost connection, the outcome of a store
    or delete is unknown. An outage never looks like 404.
servers:
  - url: https://{gateway}
    variables:
      gateway: {default: "127.0.0.1:7000"}
security:
  - bearer: []
paths:
  /v1/records/{id}:
    parameters:
      - $ref: "#/components/parameters/Id"
      - $ref: "#/components/parameters/IfMatch"
      - $ref: "#/components/parameters/IfNoneMatch"
    get:
      operationId: fetchRecord
      summary: Fetch a record
      responses:
        "200":
          description: >-
            The bytes that were stored, with the Content-Type of their store, or
            application/octet-stream if it had none.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Vadelma-Shard: {$ref: "#/components/headers/Shard"}
            Vadelma-Index-Keys:
              description: The record's index keys, if it has any, as in a store.
              schema: {type: string}
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
            "*/*":
              schema: {type: string, format: binary}
        "304":
          description: If-None-Match names the current version.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Vadelma-Shard: {$ref: "#/components/headers/Shard"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
    head:
      operationId: fetchRecordMetadata
      summary: Fetch a record's ETag and length
      responses:
        "200":
          description: The record exists. Content-Type is omitted unless the record is cached.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Vadelma-Shard: {$ref: "#/components/headers/Shard"}
        "304":
          description: If-None-Match names the current version.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Vadelma-Shard: {$ref: "#/components/headers/Shard"}
        "404":
          description: The record does not exist.
        4XX: {description: The request is invalid or not permitted.}
        "503": {description: The cluster cannot answer now.}
    put:
      operationId: storeRawRecord
      # Generators skip this operation: several send a file's path, or JSON, for a binary body.
      x-internal: true
      summary: Create or replace a record from its bytes
      description: >-
        A body that does not match its Content-Digest, Repr-Digest, Digest or Content-MD5 header
        gets 400. One with a Content-Encoding other than identity gets 415. Content-Type is stored
        with the record. It must be one media type of at most 512 printable ASCII characters, or the store gets 400.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IndexKeys"
      requestBody:
        description: 0 bytes to 16 MiB, sent as they are. An empty body stores an empty record.
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
          "*/*":
            schema: {type: string, format: binary}
      responses:
        "200":
          description: Replaced.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Vadelma-Fhir-Indexed: {$ref: "#/components/headers/FhirIndexed"}
            Vadelma-Shard: {$ref: "#/components/headers/Shard"}
        "201":
          description: Created.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Vadelma-Fhir-Indexed: {$ref: "#/components/headers/FhirIndexed"}
            Vadelma-Shard: {$ref: "#/components/headers/Shard"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
    delete:
      operationId: deleteRecord
      summary: Delete a record
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "204":
          description: Deleted, or already absent.
          headers:
            Vadelma-Shard: {$ref: "#/components/headers/Shard"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/envelopes/{id}:
    parameters:
      - $ref: "#/components/parameters/Id"
      - $ref: "#/components/parameters/IfMatch"
      - $ref: "#/components/parameters/IfNoneMatch"
    put:
      operationId: storeRecord
      summary: Create or replace a record from a JSON envelope
      description: The same as PUT /v1/records/{id} with the decoded bytes and the media type.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Envelope"}
      responses:
        "200":
          description: Replaced.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Vadelma-Fhir-Indexed: {$ref: "#/components/headers/FhirIndexed"}
            Vadelma-Shard: {$ref: "#/components/headers/Shard"}
        "201":
          description: Created.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Vadelma-Fhir-Indexed: {$ref: "#/components/headers/FhirIndexed"}
            Vadelma-Shard: {$ref: "#/components/headers/Shard"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/batch/get:
    post:
      operationId: fetchRecords
      summary: Fetch up to 1,024 records
      description: >-
        Each record is authorized, rate-limited, audited and linearizable by itself. A reply holds at
        most 8 MiB of records before base64. Fetch those with status 413 separately.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              additionalProperties: false
              properties:
                ids:
                  description: Each is 1 to 256 bytes of UTF-8, without percent-encoding.
                  type: array
                  maxItems: 1024
                  items: {type: string}
      responses:
        "200":
          description: One result for each id, in the order of the request.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                additionalProperties: true
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/query:
    post:
      operationId: queryRecords
      summary: Fetch one page of the records that have an index key
      description: >-
        The pages together hold, once each, every record that had the key from the first request to
        the last and that the credential may read. A page may be short or empty although more follow.
        If a shard or a record cannot answer, the request is refused, and can be repeated with the
        same cursor. Each returned record is authorized, rate-limited and audited.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [index_key]
              additionalProperties: false
              properties:
                index_key: {type: string, description: 1 to 256 bytes of UTF-8.}
                limit: {type: integer, minimum: 1, default: 100, description: "A value above 1,024 counts as 1,024."}
                cursor: {type: [string, "null"], description: That of the previous page.}
      responses:
        "200":
          description: Each result has status 200.
          content:
            application/json:
              schema:
                type: object
                required: [records, cursor]
                additionalProperties: true
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}
                  cursor: {type: [string, "null"], description: Null on the last page.}
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/export:
    get:
      operationId: countPartitions
      summary: Get the number of export partitions
      responses:
        "200":
          description: Every record is in exactly one partition.
          content:
            application/json:
              schema:
                type: object
                required: [partition_count]
                additionalProperties: true
                properties:
                  partition_count: {type: integer, minimum: 1}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/export/{partition}:
    get:
      operationId: exportPartition
      summary: Stream the records of one partition
      parameters:
        - {name: partition, in: path, required: true, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: x-line-schema describes each line. A stream without the end line is incomplete.
          content:
            application/x-ndjson:
              schema: {type: string, format: binary}
              x-line-schema:
                oneOf:
                  - type: object
                    required: [id, body_base64]
                    properties:
                      id: {type: string}
                      etag: {type: string}
                      media_type: {type: string, description: Absent if the store gave none.}
                      index_keys: {type: array, items: {type: string}, description: Absent if there are none.}
                      body_base64: {type: string}
                  - type: object
                    required: [end, count]
                    properties:
                      end: {const: true}
                      count: {type: integer}
                  - type: object
                    description: The end of a partition of which some records are unreadable.
                    required: [end, readable_count, unreadable_id_hashes]
                    properties:
                      end: {const: false}
                      readable_count: {type: integer}
                      unreadable_id_hashes: {type: array, items: {type: string}}
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/revocations:
    get:
      operationId: getRevocationsForClient
      summary: Fetch the certificate revocation list, with any token
      responses:
        "200":
          description: The list that this gateway enforces.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RevocationList"}
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/routing:
    get:
      operationId: getRouting
      summary: Get each shard's leader
      responses:
        "200":
          description: A request to the leader of its shard saves a forwarding hop.
          content:
            application/json:
              schema:
                type: object
                required: [shard_count, leaders]
                additionalProperties: true
                properties:
                  shard_count: {type: integer}
                  leaders: {type: array, items: {type: [string, "null"]}}
                  children:
                    type: array
                    description: The shards that splits created. The last match owns a hash.
                    items:
                      type: object
                      properties:
                        shard: {type: integer}
                        parent: {type: integer}
                        residue: {type: integer}
                        modulus: {type: integer}
                  routing_key:
                    type: [string, "null"]
                    description: Maps ids to shards; only for a credential that may read all ids.
                  requests_per_second:
                    type: integer
                    description: The credential's rate limit at each gateway, or 0.
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/status:
    get:
      operationId: getGatewayStatus
      summary: Get this gateway's state
      description: Needs the monitor right.
      responses:
        "200":
          description: The shard replicas of the gateway that answers.
          content:
            application/json:
              schema:
                type: object
                required: [name, problems, certificate_expiry, shards, raft]
                additionalProperties: true
                properties:
                  name: {type: string}
                  problems: {type: array, items: {type: string}}
                  version: {type: string}
                  network_faults: {type: array, items: {type: string}}
                  certificate_expiry: {type: string, format: date-time}
                  shards:
                    type: array
                    items:
                      type: object
                      required: [shard, record_count, live_bytes, stored_slots]
                  raft: {type: array, items: {type: object}}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/cluster:
    get:
      operationId: getClusterReport
      summary: Get the state of every node, shard and provider
      description: Needs the monitor right.
      responses:
        "200":
          description: What `vadelma status --json` prints.
          content:
            application/json:
              schema:
                type: object
                required: [health, redundancy_complete, problems, gateways, shards, nodes, membership]
                additionalProperties: true
                properties:
                  health: {type: string}
                  redundancy_complete: {type: boolean}
                  survives_zone_loss: {type: boolean}
                  zones: {type: array, items: {type: object}}
                  problems: {type: array, items: {type: string}}
                  gateways: {type: array, items: {type: object}}
                  workers: {type: array, items: {type: object}}
                  shards: {type: array, items: {type: object}}
                  nodes: {type: array, items: {type: object}}
                  membership: {$ref: "#/components/schemas/Membership"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/admin/audit/search:
    post:
      operationId: searchAudit
      summary: Search the audit logs of all gateways
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AuditQuery"}
      responses:
        "200":
          description: The result is complete if its end line is present and has no errors.
          content:
            application/x-ndjson:
              schema: {type: string, format: binary}
              x-line-schema:
                oneOf:
                  - {type: object, required: [time, gateway, caller, action, status]}
                  - {type: object, required: [end, errors, warnings]}
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/admin/membership:
    put:
      operationId: changeMembership
      summary: Replace the membership with its next version
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Membership"}
      responses:
        "200":
          description: The membership now in effect.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Membership"}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/membership/check:
    post:
      operationId: checkMembership
      summary: Check all steps from the present membership to this one, whose version is ignored
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Membership"}
      responses:
        "204": {description: No step would be refused now.}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/shards:
    get:
      operationId: getShardMap
      summary: Fetch the shard map, for a recovery copy
      responses:
        "200":
          description: The newest map that a majority of the gateways has.
          content:
            application/json:
              schema: {type: object}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
    put:
      operationId: splitShards
      summary: Start to split shards until there are shard_count
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ShardCount"}
      responses:
        "200":
          description: The split is planned. `/v1/cluster` lists what is left in `split_steps`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ShardCount"}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/shards/abandon-slots:
    post:
      operationId: abandonSlots
      summary: Give up the slots of one shard that providers have lost
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shard]
              properties:
                shard: {type: integer}
      responses:
        "200":
          description: The count of those slots, as `slot_count`.
          content:
            application/json:
              schema: {type: object}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/revocations:
    get:
      operationId: getRevocations
      summary: Fetch the certificate revocation list that this gateway enforces
      responses:
        "200":
          description: The list.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RevocationList"}
        4XX: {$ref: "#/components/responses/Rejected"}
    put:
      operationId: publishRevocations
      summary: Send a revocation list, signed by the cluster's authority, to all members
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RevocationList"}
      responses:
        "200":
          description: This gateway enforces the list, or a newer one.
          content:
            application/json:
              schema:
                type: object
                required: [pending_members]
                additionalProperties: true
                properties:
                  pending_members:
                    description: The members that have not confirmed it.
                    type: array
                    items: {type: string}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/credentials:
    get:
      operationId: listCredentials
      summary: List the credentials
      responses:
        "200":
          description: The credentials, without tokens.
          content:
            application/json:
              schema:
                type: object
                required: [credentials]
                additionalProperties: true
                properties:
                  credentials: {type: array, items: {$ref: "#/components/schemas/Grant"}}
                  version: {type: integer, format: int64, description: Increases with each change.}
        4XX: {$ref: "#/components/responses/Rejected"}
    post:
      operationId: issueCredential
      summary: Issue a credential
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Grant"}
      responses:
        "201":
          description: The token, which is shown only here.
          content:
            application/json:
              schema:
                type: object
                required: [name, token]
                additionalProperties: true
                properties:
                  name: {type: string}
                  token: {type: string}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/credentials/{name}:
    delete:
      operationId: revokeCredential
      summary: Revoke a credential
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: Revoked.}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/issuers:
    get:
      operationId: listIssuers
      summary: List the identity providers
      responses:
        "200":
          description: The issuers.
          content:
            application/json:
              schema:
                type: object
                required: [issuers, version]
                additionalProperties: true
                properties:
                  issuers: {type: array, items: {$ref: "#/components/schemas/ListedIssuer"}}
                  version: {type: integer, format: int64, description: That of the credentials.}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/admin/issuers/{name}:
    put:
      operationId: setIssuer
      summary: Accept the JWTs of an identity provider, or replace its settings
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: Vadelma-Expected-Version, in: header, schema: {type: integer, format: int64}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Issuer"}
      responses:
        "200":
          description: Set.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ListedIssuer"}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
    delete:
      operationId: removeIssuer
      summary: End the tokens of an identity provider
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: Removed.}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/keys:
    get:
      operationId: getKeys
      summary: List the key generations
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/keys/copy:
    get:
      operationId: copyKeyring
      summary: Get the wrapped keyring for a recovery copy
      responses:
        "200":
          description: The newest keyring, wrapped as on the gateway's disk.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/KeyringCopy"}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/keys/check:
    post:
      operationId: checkKeyring
      summary: Check that a saved keyring unwraps and holds every key
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/KeyringCopy"}
      responses:
        "204": {description: It does.}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/keys/rotate:
    post:
      operationId: rotateKeys
      summary: Add a pending key generation, unless there is one
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/keys/activate:
    post:
      operationId: activateKeys
      summary: Start using the pending key generation
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/KeyringCopy"}
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/admin/keys/retire:
    post:
      operationId: retireKeys
      summary: Remove the key generations that nothing needs
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        4XX: {$ref: "#/components/responses/Rejected"}
        5XX: {$ref: "#/components/responses/AdminFailed"}
  /v1/time:
    get:
      operationId: getClusterTime
      summary: Get the time of the gateways' shared clock
      security: []
      responses:
        "204":
          description: >-
            Every response has this header. Send it as Vadelma-Start-Time with all attempts of a
            write that has an Idempotency-Key; an attempt over 4 minutes later then gets 408.
          headers:
            Vadelma-Time: {required: true, schema: {type: string}}
  /livez:
    get:
      operationId: checkLiveness
      summary: Check that the process serves HTTP
      security: []
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that this gateway admits requests and serves at least one shard
      security: []
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
        "503": {$ref: "#/components/responses/Refused"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get the Prometheus metrics
      description: Needs the monitor right.
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: {type: string}
        4XX: {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Refused"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  headers:
    ETag:
      required: true
      description: Strong. Never repeats for an id, even after a delete.
      schema: {type: string}
    FhirIndexed:
      description: Only for an id of the form `[hospital/]Type/id`. Whether FHIR searches find the record.
      schema: {type: boolean}
    Shard:
      required: true
      description: The record's shard, an index into `leaders` of `/v1/routing`.
      schema: {type: integer}
  parameters:
    Id:
      name: id
      in: path
      required: true
      description: 1 to 256 bytes of UTF-8, percent-encoded, compared byte for byte.
      schema: {type: string, minLength: 1, maxLength: 256}
    IfMatch:
      name: If-Match
      in: header
      description: The ETag that the record must have, or `*` for any.
      schema: {type: string}
    IfNoneMatch:
      name: If-None-Match
      in: header
      description: On a store, `*` to create only. On a fetch, the ETag that the caller has.
      schema: {type: string}
    IndexKeys:
      name: Vadelma-Index-Keys
      in: header
      description: >-
        An RFC 9651 list of up to 16 strings or display strings, each of 1 to 256 bytes of UTF-8.
        They replace the record's index keys. The prefix `vadelma:` is reserved.
      schema: {type: string}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: >-
        A new random value, such as a UUID, for each write. Gateways accept a write without one, but
        the HTTP libraries of generated clients send a request again when its connection closes.
        A repeat within 5 minutes, at any gateway, applies at most once and returns the first
        result. The same key with a different request for that id and credential gets 422.
        A request that takes over 4 minutes gets 408.
      schema: {type: string, minLength: 1, maxLength: 256}
  responses:
    NotFound:
      description: The record does not exist. A 404 without Vadelma-Shard does not mean that.
      headers:
        Vadelma-Shard: {$ref: "#/components/headers/Shard"}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    PreconditionFailed:
      description: If-Match or If-None-Match does not hold. No effect.
      headers:
        Vadelma-Shard: {$ref: "#/components/headers/Shard"}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Rejected:
      description: The request is invalid, not permitted or over the rate limit. No effect.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Refused:
      description: The cluster cannot answer now. No effect, so the request is safe to repeat.
      headers:
        Retry-After: {required: true, schema: {type: integer}}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    OutcomeUnknown:
      description: The request may take effect. Repeat it only with its Idempotency-Key.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    AdminFailed:
      description: >-
        A 503 had no effect. After a 500 or 504, read the state to learn whether the change applied.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Healthy:
      description: The check passed.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {type: string}
              problems:
                type: array
                items: {type: string}
                description: From /readyz, the shards that are not served now, each with its cause.
    Keys:
      description: The current generation seals new data. A later one is pending.
      content:
        application/json:
          schema:
            type: object
            required: [generations, current_generation, oldest_needed_generation, obstacles]
            additionalProperties: true
            properties:
              generations: {type: array, items: {type: integer}}
              current_generation: {type: integer}
              oldest_needed_generation: {type: integer}
              obstacles: {type: array, items: {type: string}}
  schemas:
    ShardCount:
      type: object
      required: [shard_count]
      properties:
        shard_count: {type: integer}
    Envelope:
      type: object
      required: [body_base64]
      additionalProperties: false
      properties:
        body_base64: {type: string, description: "0 bytes to 16 MiB, in Base64 with padding."}
        media_type: {type: string, description: The Content-Type that fetches return.}
        index_keys:
          description: Those by which queries find the record. They replace its earlier ones.
          type: [array, "null"]
          maxItems: 16
          items: {type: string}
    AuditQuery:
      description: An entry matches if it satisfies every property that is given.
      type: object
      additionalProperties: false
      properties:
        ids: {type: [array, "null"], items: {type: string}}
        id_hashes: {type: [array, "null"], items: {type: string}}
        caller: {type: string, description: The name of a credential.}
        credential_id: {type: string}
        end_user: {type: string}
        from: {type: string, description: "The earliest time, in RFC 3339."}
        to: {type: string, description: The first time that is excluded.}
        writes_only: {type: boolean}
    BatchResult:
      description: Has etag, media_type and body_base64 with status 200, and otherwise code and detail.
      type: object
      required: [id, status]
      additionalProperties: true
      properties:
        id: {type: string}
        status: {type: integer, description: "200, 403, 404, 413, 429 or 503."}
        etag: {type: string}
        media_type: {type: string}
        index_keys: {type: array, items: {type: string}, description: Absent if there are none.}
        body_base64: {type: string}
        code: {type: string, description: As in Problem.}
        detail: {type: string}
    RevocationList:
      type: object
      required: [crl]
      additionalProperties: true
      properties:
        crl:
          description: An X.509 CRL in DER and base64; empty if nothing is revoked.
          type: string
        conflicting_crls:
          description: Other members' lists with revocations that `crl` lacks. The next list must have those too.
          type: [array, "null"]
          items: {type: string}
    Membership:
      type: object
      required: [version, gateways, nodes]
      additionalProperties: true
      properties:
        version: {type: integer}
        gateways: {type: array, items: {type: object}}
        nodes: {type: array, items: {type: object}}
    Grant:
      type: object
      required: [name, rights, requests_per_second]
      additionalProperties: true
      properties:
        name: {type: string}
        rights: {type: array, items: {enum: [READ, WRITE, DELETE, ADMIN, MONITOR, EXPORT]}}
        id_prefixes:
          type: [array, "null"]
          items: {type: string}
          description: >-
            An issue stores a prefix without final punctuation, such as east, as east/ and the exact
            id east. A listing has the stored prefixes, which are compared as bytes.
        byte_prefixes: {type: boolean, description: Stores the prefixes as they are given.}
        exact_ids: {type: array, items: {type: string}, readOnly: true, description: Further ids that it may use.}
        requests_per_second: {type: integer, minimum: 0, description: 0 means no limit.}
        expires_at: {type: string, format: date-time}
        id: {type: string, readOnly: true, description: The credential's id in the audit log.}
    Issuer:
      type: object
      description: It needs either jwks_uri or jwks. access-and-audit.md explains the keys.
      required: [issuer, audience]
      additionalProperties: true
      properties:
        issuer: {type: string}
        audience: {type: string}
        jwks_uri: {type: string}
        jwks_ca: {type: string}
        jwks: {type: object, additionalProperties: true}
        prefix_claim: {type: string}
        hospitals: {type: array, items: {type: string}}
        requests_per_second: {type: integer, minimum: 0}
        cors_origins: {type: array, items: {type: string}}
        authorization_endpoint: {type: string}
        token_endpoint: {type: string}
    ListedIssuer:
      type: object
      required: [name, settings]
      additionalProperties: true
      properties:
        name: {type: string}
        settings: {$ref: "#/components/schemas/Issuer"}
        key_error: {type: string, description: Why this gateway's last fetch of jwks_uri failed.}
    KeyringCopy:
      type: object
      required: [saved_keyring]
      additionalProperties: true
      properties:
        saved_keyring: {type: string, description: "A gateway's keyring file, in Base64."}
    Problem:
      description: RFC 9457.
      type: object
      required: [type, title, status, detail, code]
      additionalProperties: true
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: The cause and the next step.}
        code:
          enum:
            [malformed_request, invalid_id, invalid_header, invalid_argument, unauthenticated,
             forbidden, record_not_found, unknown_path, method_not_allowed, upload_stalled, conflict,
             precondition_failed, body_too_large, idempotency_conflict, rate_limited, internal_error,
             overloaded, no_leader, no_quorum, provider_unavailable, disk_full, page_unreadable,
             recovery_required, audit_unavailable, not_ready, outcome_unknown, digest_mismatch,
             unsupported_encoding, reply_too_large, unsupported_interaction, write_expired,
             version_not_kept]
