openapi: 3.1.0
info:
  title: spantree
  version: "1"
  description: The exact minimum spanning forest of a changing graph. api.md explains the semantics.
servers:
  - url: http://127.0.0.1:8000
paths:
  /v1/sessions:
    post:
      operationId: createSession
      summary: Open a session for exactly-once writes
      responses:
        "200":
          description: The new session
          content:
            application/json:
              schema:
                type: object
                required: [session]
                properties:
                  session: {$ref: "#/components/schemas/Id"}
        default: {$ref: "#/components/responses/Error"}
  /v1/updates:
    post:
      operationId: applyUpdates
      summary: Store up to 100,000 updates atomically
      parameters:
        - $ref: "#/components/parameters/Names"
        - {name: session, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: sequence, in: query, schema: {type: integer, minimum: 1}}
        - {name: bulk, in: query, schema: {enum: ["true", last, "false"]}}
        - {name: columns, in: query, schema: {type: string}}
        - {name: decimal_separator, in: query, schema: {enum: [point, comma]}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [updates]
              additionalProperties: false
              properties:
                session: {$ref: "#/components/schemas/IdInput"}
                sequence: {type: integer, minimum: 1}
                updates:
                  type: array
                  minItems: 1
                  maxItems: 100000
                  items: {$ref: "#/components/schemas/Update"}
          text/csv:
            schema: {type: string, description: graph.csv or updates.csv with its header}
          application/vnd.spantree.updates:
            schema: {type: string, format: binary, description: The binary encoding in api.md}
      responses:
        "200":
          description: The updates are durable on a majority
          content:
            application/json:
              schema:
                type: object
                required: [first_version, version]
                properties:
                  first_version: {$ref: "#/components/schemas/Count"}
                  version: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tree:
    get:
      operationId: getTotal
      summary: The total cost and size of the tree
      parameters:
        - $ref: "#/components/parameters/MinVersion"
      responses:
        "200":
          description: The summary
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TotalResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tree/links/{link_id}:
    get:
      operationId: getInTree
      summary: Whether a link is in the tree
      parameters:
        - {name: link_id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - $ref: "#/components/parameters/MinVersion"
      responses:
        "200":
          description: False for an unknown link
          content:
            application/json:
              schema: {$ref: "#/components/schemas/InTreeResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tree/path-max:
    get:
      operationId: getPathMax
      summary: The most expensive link on the tree path between two sites
      parameters:
        - $ref: "#/components/parameters/Names"
        - {name: site_a, in: query, required: true, schema: {$ref: "#/components/schemas/Site"}}
        - {name: site_b, in: query, required: true, schema: {$ref: "#/components/schemas/Site"}}
        - $ref: "#/components/parameters/MinVersion"
      responses:
        "200":
          description: The link is null for disconnected, unknown or equal sites
          content:
            application/json:
              schema: {$ref: "#/components/schemas/PathMaxResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries:
    post:
      operationId: answerQueries
      summary: Answer up to 100,000 queries at one version
      parameters:
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/MinVersion"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [queries]
              additionalProperties: false
              properties:
                min_version: {$ref: "#/components/schemas/Count"}
                queries:
                  type: array
                  maxItems: 100000
                  items: {$ref: "#/components/schemas/Query"}
      responses:
        "200":
          description: One result per query, in order
          content:
            application/json:
              schema:
                type: object
                required: [version, results]
                properties:
                  version: {$ref: "#/components/schemas/Count"}
                  results:
                    type: array
                    items:
                      oneOf:
                        - $ref: "#/components/schemas/TotalResult"
                        - $ref: "#/components/schemas/InTreeResult"
                        - $ref: "#/components/schemas/PathMaxResult"
        default: {$ref: "#/components/responses/Error"}
  /v1/tree/links:
    get:
      operationId: exportTree
      summary: Stream the tree at one version
      parameters:
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/MinVersion"
      responses:
        "200":
          description: graph.csv; a failed export ends without the final chunk
          headers:
            Spantree-Version: {schema: {$ref: "#/components/schemas/Count"}}
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/watch:
    get:
      operationId: watchTree
      summary: Stream the changes of the tree
      parameters:
        - $ref: "#/components/parameters/Names"
        - name: from_version
          in: query
          description: By default the current version, read with min_version if that is given
          schema: {$ref: "#/components/schemas/Count"}
        - $ref: "#/components/parameters/MinVersion"
        - name: heartbeat
          in: query
          description: Send empty lines while idle
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: One line per epoch; only the last line can be an error
          headers:
            Spantree-Version: {schema: {$ref: "#/components/schemas/Count"}}
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/TreeChange"
                  - $ref: "#/components/schemas/Error"
        default: {$ref: "#/components/responses/Error"}
  /v1/sites:
    get:
      operationId: getSites
      summary: The names of all sites, or of those in a comma-separated list
      parameters:
        - {name: site_ids, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Sites"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/add:
    post:
      operationId: addSites
      summary: Store site names
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sites]
              additionalProperties: false
              properties:
                sites:
                  type: array
                  items:
                    type: object
                    required: [name]
                    additionalProperties: false
                    properties:
                      name: {type: string, minLength: 1, maxLength: 255}
      responses:
        "200": {$ref: "#/components/responses/Sites"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs:
    post:
      operationId: startJob
      summary: Start or resume a job in a session, and end its previous session
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: session, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: min_update_count, in: query, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200":
          description: The number of updates that the job has stored
          content:
            application/json:
              schema:
                type: object
                required: [update_count]
                properties:
                  update_count: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup:
    post:
      operationId: callBackup
      summary: One step of `spantree backup` or `spantree restore`; not meant for other clients
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, description: A BackupRequest of src/wire/backup.proto}
      responses:
        "200":
          description: A BackupReply
          content:
            application/octet-stream:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/finish:
    post:
      operationId: finishJob
      summary: Remove the job of a session
      parameters:
        - {name: session, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200":
          description: The session has no job
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: The log leader's view of the cluster
      responses:
        "200":
          description: The status
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/nodes:
    get:
      operationId: listNodes
      summary: The nodes, their roles and their replicas
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/nodes/drain:
    post:
      operationId: drainNodes
      summary: Start to move all replicas off nodes
      parameters:
        - $ref: "#/components/parameters/Nodes"
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/nodes/remove:
    post:
      operationId: removeNodes
      summary: Start to drain nodes, which then leave the cluster
      parameters:
        - $ref: "#/components/parameters/Nodes"
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/nodes/set-role:
    post:
      operationId: setRole
      summary: Set the roles of nodes, and end their drain
      parameters:
        - $ref: "#/components/parameters/Nodes"
        - name: role
          in: query
          required: true
          description: auto, gateway, or log, forest and shard joined by a plus sign
          schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkReadiness
      summary: Whether the cluster is available and this node has caught up
      responses:
        "200":
          description: Ready
          content:
            application/json:
              schema:
                type: object
                required: [ready, version]
                properties:
                  ready: {const: true}
                  version: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: This node's metrics
      responses:
        "200":
          description: The Prometheus text format
          content:
            text/plain:
              schema: {type: string}
components:
  parameters:
    Nodes:
      name: nodes
      in: query
      required: true
      description: Node ids
      schema: {type: string, pattern: "^[0-9]+(,[0-9]+)*$"}
    Names:
      name: names
      in: query
      description: Sites in the body of an update, and in a response, may be names
      schema: {type: boolean, default: false}
    MinVersion:
      name: min_version
      in: query
      description: Answer at this version or later from any replica; if absent, linearizably
      schema: {$ref: "#/components/schemas/Count"}
  responses:
    Nodes:
      description: The node table, with the request committed
      content:
        application/json:
          schema:
            type: object
            required: [revision, settled, nodes]
            properties:
              revision: {$ref: "#/components/schemas/Count"}
              settled: {type: boolean, description: All replicas serve and no move is planned}
              nodes:
                type: array
                items:
                  type: object
                  required: [id, address, http, zone, cores, memory_bytes, roles, fixed_roles, state,
                             healthy, log_member, forest_replica, slots, primary_slots]
                  properties:
                    id: {$ref: "#/components/schemas/Count"}
                    address: {type: string}
                    http: {type: string}
                    zone: {type: string}
                    cores: {$ref: "#/components/schemas/Count"}
                    memory_bytes: {$ref: "#/components/schemas/Count"}
                    roles: {type: array, items: {enum: [log, forest, shard]}}
                    fixed_roles: {type: boolean}
                    state: {enum: [active, draining, drained, removing]}
                    healthy: {type: [boolean, "null"], description: Null for a node without roles}
                    log_member: {type: boolean}
                    forest_replica: {type: boolean}
                    slots: {$ref: "#/components/schemas/Count"}
                    primary_slots: {$ref: "#/components/schemas/Count"}
    Sites:
      description: Named sites
      content:
        application/json:
          schema:
            type: object
            required: [sites]
            properties:
              sites:
                type: array
                items:
                  type: object
                  required: [site_id, name]
                  properties:
                    site_id: {$ref: "#/components/schemas/Id"}
                    name: {type: string}
    Error:
      description: >-
        4xx is final, except 429. After 429 and 503 the attempt was not applied. After 504, retry
        with the same session and sequence.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    Count: {type: integer, minimum: 0}
    Id: {type: string, pattern: "^[0-9]{1,20}$", description: An unsigned 64-bit integer}
    IdInput:
      oneOf:
        - $ref: "#/components/schemas/Id"
        - $ref: "#/components/schemas/Count"
    Site: {type: string, minLength: 1, maxLength: 255, description: An id or a name}
    SiteInput:
      anyOf:
        - $ref: "#/components/schemas/Site"
        - $ref: "#/components/schemas/IdInput"
    Decimal: {type: string, pattern: "^-?[0-9]+(\\.[0-9]*[1-9])?$"}
    Link:
      type: object
      required: [link_id, site_a, site_b, cost]
      properties:
        link_id: {$ref: "#/components/schemas/Id"}
        site_a: {$ref: "#/components/schemas/Site"}
        site_b: {$ref: "#/components/schemas/Site"}
        cost: {$ref: "#/components/schemas/Decimal"}
    Update:
      type: object
      description: put takes all fields, reprice link_id and cost, delete only link_id
      required: [op, link_id]
      additionalProperties: false
      properties:
        op: {enum: [put, delete, reprice]}
        link_id: {$ref: "#/components/schemas/IdInput"}
        site_a: {$ref: "#/components/schemas/SiteInput"}
        site_b: {$ref: "#/components/schemas/SiteInput"}
        cost:
          type: [string, number]
          description: Up to 17 significant digits; zero, or a magnitude of 1e-20 to 1e20
    Query:
      type: object
      description: in_tree takes link_id, path_max takes site_a and site_b
      required: [type]
      additionalProperties: false
      properties:
        type: {enum: [total, in_tree, path_max]}
        link_id: {$ref: "#/components/schemas/IdInput"}
        site_a: {$ref: "#/components/schemas/SiteInput"}
        site_b: {$ref: "#/components/schemas/SiteInput"}
    TotalResult:
      type: object
      required: [version, total_cost, link_count, site_count, component_count]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        total_cost: {$ref: "#/components/schemas/Decimal"}
        link_count: {$ref: "#/components/schemas/Count"}
        site_count: {$ref: "#/components/schemas/Count"}
        component_count: {$ref: "#/components/schemas/Count"}
    InTreeResult:
      type: object
      required: [version, in_tree]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        in_tree: {type: boolean}
    PathMaxResult:
      type: object
      required: [version, connected, link]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        connected: {type: boolean}
        link:
          oneOf:
            - $ref: "#/components/schemas/Link"
            - type: "null"
    TreeChange:
      type: object
      required: [from_version, version, removed, added, total_cost]
      properties:
        from_version: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Count"}
        removed: {type: array, items: {$ref: "#/components/schemas/Link"}}
        added: {type: array, items: {$ref: "#/components/schemas/Link"}}
        total_cost: {$ref: "#/components/schemas/Decimal"}
    Status:
      type: object
      required: [node, leader, coordinator, available, healthy, version, visible_version, services]
      properties:
        node: {$ref: "#/components/schemas/Count"}
        leader: {$ref: "#/components/schemas/Count"}
        coordinator: {type: [integer, "null"]}
        available: {type: boolean, description: A forest replica and every slot are serving}
        healthy: {type: boolean, description: All replicas of all roles are serving}
        version: {$ref: "#/components/schemas/Count"}
        visible_version: {$ref: "#/components/schemas/Count"}
        epoch: {$ref: "#/components/schemas/Count"}
        truncated_version: {$ref: "#/components/schemas/Count"}
        services:
          type: array
          items:
            type: object
            required: [node, role, state, metrics]
            properties:
              node: {$ref: "#/components/schemas/Count"}
              role: {enum: [log, forest, shard]}
              state: {type: string}
              metrics:
                type: object
                additionalProperties: {$ref: "#/components/schemas/Count"}
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              enum: [invalid_argument, not_found, too_large, session_expired, sequence_conflict,
                     history_truncated, overloaded, unavailable, disk_full, memory_full,
                     outcome_unknown, internal]
            message: {type: string}
