openapi: 3.1.0
info:
  title: spantree
  version: "1"
  description: The exact minimum spanning forest of a changing graph. api.md explains the semantics.
servers:
  - url: http://127.0.0.1:8000
security: [{token: [read]}, {}]
paths:
  /v1/sessions:
    post:
      operationId: createSession
      summary: Open a session for exactly-once writes
      security: [{token: [write]}, {}]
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
  /v1/sessions/renew:
    post:
      operationId: renewSession
      summary: Restart the timeout of a session
      security: [{token: [write]}, {}]
      parameters:
        - {name: session, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200":
          description: The session expires after this many seconds without a request
          content:
            application/json:
              schema:
                type: object
                required: [timeout_s]
                properties:
                  timeout_s: {type: number}
        default: {$ref: "#/components/responses/Error"}
  /v1/sessions/{session}:
    delete:
      operationId: closeSession
      summary: Close a session, whose later writes and retries are refused
      security: [{token: [write]}, {}]
      parameters:
        - {name: session, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200":
          description: The session is closed, or was not open
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/updates:
    post:
      operationId: applyUpdates
      summary: Store up to 1,000,000 updates atomically
      security: [{token: [write]}, {}]
      parameters:
        - $ref: "#/components/parameters/Names"
        - {name: session, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: sequence, in: query, schema: {type: integer, format: int64, minimum: 1}}
        - {name: bulk, in: query, schema: {enum: ["false", "true", last, stage, stage_last]}}
        - {name: job_checksum, in: query, description: Stored in the session's job, schema: {$ref: "#/components/schemas/Id"}}
        - {name: offset, in: query, description: Stored in the session's source, schema: {$ref: "#/components/schemas/Offset"}}
        - {name: name_bytes, in: query, description: The size of the site names that end the body, schema: {$ref: "#/components/schemas/Count"}}
        - {name: check_appended_names, in: query, description: Refuses suspect names among those of name_bytes, schema: {type: boolean}}
        - {name: columns, in: query, description: Only for a CSV body, schema: {type: string}}
        - {name: decimal_separator, in: query, description: Only for a CSV body, schema: {enum: [point, comma]}}
        - {name: header, in: query, description: Only for a CSV body, schema: {type: boolean, default: true}}
        - {name: delimiter, in: query, description: Only for a CSV body, schema: {type: string}}
        - {name: encoding, in: query, description: Only for a CSV body, schema: {type: string}}
        - {name: cost, in: query, description: Only for a CSV body, schema: {type: string}}
        - {name: round_costs, in: query, description: Only for a CSV body, schema: {type: boolean}}
        - {name: row_names, in: query, description: Only for a CSV body, schema: {type: boolean}}
        - {name: ignore_extra_columns, in: query, description: Only for a CSV body, schema: {type: boolean}}
        - {name: literal_names, in: query, schema: {type: boolean}}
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
                sequence: {type: integer, format: int64, minimum: 1}
                updates:
                  type: array
                  description: Empty only with an offset
                  maxItems: 1000000
                  items: {$ref: "#/components/schemas/Update"}
            example:
              updates:
                - {op: put, link_id: 1, site_a: 10, site_b: 11, cost: "2.5"}
                - {op: put, link_id: 2, site_a: 11, site_b: 12, cost: "4"}
                - {op: put, link_id: 3, site_a: 10, site_b: 12, cost: "9"}
                - {op: delete, link_id: 99}
          text/csv:
            schema: {type: string, description: graph.csv or updates.csv with its header}
            example: "link_id,site_a,site_b,cost\n3,10,12,9\n"
          application/vnd.spantree.updates:
            schema: {type: string, format: binary, description: The binary encoding in api.md}
      responses:
        "200":
          description: The updates are durable on a majority, and their epoch is committed. Only a request without updates has no versions.
          content:
            application/json:
              schema:
                type: object
                properties:
                  first_version: {$ref: "#/components/schemas/Count"}
                  version: {$ref: "#/components/schemas/Count"}
        "202":
          description: With bulk=stage or stage_last, the updates are durable but need not be visible
          content:
            application/json:
              schema:
                type: object
                required: [first_staged_version, staged_version]
                properties:
                  first_staged_version: {$ref: "#/components/schemas/Count"}
                  staged_version: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tree:
    get:
      operationId: getTotal
      summary: The total cost and size of the tree
      parameters:
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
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
        - $ref: "#/components/parameters/LinkId"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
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
        - $ref: "#/components/parameters/SiteA"
        - $ref: "#/components/parameters/SiteB"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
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
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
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
                consistency: {$ref: "#/components/schemas/Consistency"}
                at_version: {$ref: "#/components/schemas/Count"}
                queries:
                  type: array
                  maxItems: 100000
                  items: {$ref: "#/components/schemas/Query"}
            example:
              queries:
                - {type: total}
                - {type: in_tree, link_id: 3}
                - {type: path_max, site_a: 10, site_b: 12}
                - {type: path_max, site_a: 10, site_b: 99}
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
  /v1/tree/path:
    get:
      operationId: getPath
      summary: The links on the tree path between two sites
      parameters:
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/SiteA"
        - $ref: "#/components/parameters/SiteB"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: No links for disconnected, unknown or equal sites
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Path"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tree/links/{link_id}/subtree:
    get:
      operationId: getSubtree
      summary: The site count and the cost of the part that a tree link separates from root_site
      parameters:
        - $ref: "#/components/parameters/LinkId"
        - $ref: "#/components/parameters/RootSite"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: Without the link itself. A link outside the tree of root_site gets 404
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Subtree"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tree/subtrees:
    post:
      operationId: getSubtrees
      summary: The subtrees behind up to 10,000 links, at one version
      parameters:
        - $ref: "#/components/parameters/RootSite"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/LinkIds"}
            example: {links: [{link_id: 1}, {link_id: 3}]}
      responses:
        "200":
          description: One result per link, in order; an error for a link outside the tree of root_site
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Subtrees"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tree/connecting-subtree:
    post:
      operationId: getConnectingSubtree
      summary: The union of the tree paths between up to 100,000 sites, which is no Steiner tree
      parameters:
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SiteList"}
            example: {sites: [{site: 10}, {site: 12}]}
      responses:
        "200":
          description: The links are ordered by id. A site that does not exist gets 404
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ConnectingSubtree"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tree/components:
    get:
      operationId: exportComponents
      summary: Stream the component of each site at one version
      parameters:
        - {name: max_cost, in: query, description: Only links of this cost or less join sites, example: "2.5", schema: {type: string}}
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: CSV with the columns site and component, its lowest site id; a failed export ends without the final chunk
          headers:
            Spantree-Site-Count: {schema: {$ref: "#/components/schemas/Count"}}
            Spantree-Version: {schema: {$ref: "#/components/schemas/Count"}}
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/links/{link_id}:
    get:
      operationId: getLink
      summary: The sites and the cost of any link
      parameters:
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/LinkId"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: The link is null if it is absent
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LinkDetails"}
        default: {$ref: "#/components/responses/Error"}
  /v1/links/{link_id}/tolerance:
    get:
      operationId: getTolerance
      summary: The cost at which a link leaves or enters the tree
      parameters:
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/LinkId"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: The swap fields are null unless the kind is tree or non_tree
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tolerance"}
        default: {$ref: "#/components/responses/Error"}
  /v1/link-queries:
    post:
      operationId: answerLinkQueries
      summary: The details of up to 10,000 links, or the tolerances of 1,000, at one version
      parameters:
        - $ref: "#/components/parameters/Names"
        - {name: tolerance, in: query, schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/Consistency"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/LinkIds"}
            example: {links: [{link_id: 2}, {link_id: 3}, {link_id: 99}]}
      responses:
        "200":
          description: One result per link, in order
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LinkResults"}
        default: {$ref: "#/components/responses/Error"}
  /v1/what-if:
    post:
      operationId: runWhatIf
      summary: The effect that up to 1,000,000 updates would have on the tree; nothing is stored
      parameters:
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/MinVersion"
        - {name: name_bytes, in: query, description: The size of the site names that end the body, schema: {$ref: "#/components/schemas/Count"}}
        - {name: check_appended_names, in: query, description: Refuses suspect names among those of name_bytes, schema: {type: boolean}}
        - {name: columns, in: query, description: Only for a CSV body, schema: {type: string}}
        - {name: decimal_separator, in: query, description: Only for a CSV body, schema: {enum: [point, comma]}}
        - {name: header, in: query, description: Only for a CSV body, schema: {type: boolean, default: true}}
        - {name: delimiter, in: query, description: Only for a CSV body, schema: {type: string}}
        - {name: encoding, in: query, description: Only for a CSV body, schema: {type: string}}
        - {name: cost, in: query, description: Only for a CSV body, schema: {type: string}}
        - {name: round_costs, in: query, description: Only for a CSV body, schema: {type: boolean}}
        - {name: row_names, in: query, description: Only for a CSV body, schema: {type: boolean}}
        - {name: ignore_extra_columns, in: query, description: Only for a CSV body, schema: {type: boolean}}
        - {name: literal_names, in: query, schema: {type: boolean}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [updates]
              properties:
                updates: {type: array, minItems: 1, maxItems: 1000000, items: {$ref: "#/components/schemas/Update"}}
            example:
              updates:
                - {op: delete, link_id: 2}
                - {op: reprice, link_id: 1, cost: "3"}
                - {op: delete, link_id: 99}
          text/csv:
            schema: {type: string, description: graph.csv or updates.csv with its header}
            example: "link_id,site_a,site_b,cost\n3,10,12,1\n"
          application/vnd.spantree.updates:
            schema: {type: string, format: binary, description: The binary encoding in api.md}
      responses:
        "200":
          description: Exact at the base version
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WhatIf"}
        default: {$ref: "#/components/responses/Error"}
  /v1/no-ops:
    get:
      operationId: getNoOps
      summary: The deletes and reprices of absent links among up to 1,000,000 recent versions
      parameters:
        - {name: first_version, in: query, required: true, example: 1, schema: {type: integer, format: int64, minimum: 1}}
        - {name: version, in: query, required: true, example: 4, schema: {type: integer, format: int64, minimum: 1}}
      responses:
        "200":
          description: The range is inclusive
          content:
            application/json:
              schema: {$ref: "#/components/schemas/NoOps"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tree/links:
    get:
      operationId: exportTree
      summary: Stream the tree, or its heaviest links, at one version
      parameters:
        - {name: order, in: query, description: "By descending (cost, link_id); needs limit", schema: {enum: [cost_desc]}}
        - {name: limit, in: query, description: The number of links; needs order, example: 1, schema: {type: integer, minimum: 0, maximum: 250000}}
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: graph.csv; a failed export ends without the final chunk
          headers:
            Spantree-Link-Count: {schema: {$ref: "#/components/schemas/Count"}}
            Spantree-Version: {schema: {$ref: "#/components/schemas/Count"}}
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/links:
    get:
      operationId: exportGraph
      summary: Stream all links at one version
      parameters:
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/MinVersion"
      responses:
        "200":
          description: graph.csv; a failed export ends without the final chunk
          headers:
            Spantree-Version: {schema: {$ref: "#/components/schemas/Count"}}
            Spantree-Link-Count: {schema: {$ref: "#/components/schemas/Count"}}
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/links:
    post:
      operationId: exportSiteLinks
      summary: Stream the links of up to 100,000 sites at one version
      parameters:
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/MinVersion"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SiteList"}
            example: {sites: [{site: 10}, {site: 12}]}
      responses:
        "200":
          description: graph.csv; a failed export ends without the final chunk
          headers:
            Spantree-Version: {schema: {$ref: "#/components/schemas/Count"}}
            Spantree-Link-Count: {schema: {$ref: "#/components/schemas/Count"}}
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots:
    post:
      operationId: createSnapshot
      summary: Pin the current tree for reads with at_version
      parameters:
        - $ref: "#/components/parameters/Ttl"
        - name: id_prefix
          in: query
          description: >-
            The upper 40 bits of the snapshot_id. With a random value, a client can find and release the snapshots
            of its attempts that got no response.
          schema: {type: integer, format: int64, minimum: 0, maximum: 1099511627775}
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SnapshotRequest"}
            example: {ttl_s: 600}
      responses:
        "200":
          description: The new snapshot, which includes every acknowledged write
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Snapshot"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listSnapshots
      summary: All snapshots, by version
      responses:
        "200":
          description: The snapshots
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Snapshots"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tree/diff:
    get:
      operationId: diffTrees
      summary: Stream the difference from a snapshot to the current tree, or to the snapshot at_version
      parameters:
        - {name: from_version, in: query, required: true, description: A snapshot's version, schema: {$ref: "#/components/schemas/Count"}}
        - $ref: "#/components/parameters/Names"
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/AtVersion"
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200":
          description: A header, then parts and empty lines, then the counts or an error
          headers:
            Spantree-Version: {schema: {$ref: "#/components/schemas/Count"}}
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/DiffHeader"
                  - $ref: "#/components/schemas/DiffPart"
                  - $ref: "#/components/schemas/DiffCounts"
                  - $ref: "#/components/schemas/Error"
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{version}/renew:
    post:
      operationId: renewSnapshot
      summary: Keep a snapshot for at least ttl_s more seconds; without snapshot_id, all at this version
      parameters:
        - $ref: "#/components/parameters/SnapshotVersion"
        - $ref: "#/components/parameters/SnapshotId"
        - $ref: "#/components/parameters/Ttl"
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SnapshotRequest"}
            example: {ttl_s: 600}
      responses:
        "200":
          description: The renewed snapshot that lasts longest
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Snapshot"}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{version}:
    delete:
      operationId: releaseSnapshot
      summary: Release a snapshot; snapshot_id is required if several have this version
      parameters:
        - $ref: "#/components/parameters/SnapshotVersion"
        - $ref: "#/components/parameters/SnapshotId"
      responses:
        "200":
          description: The released snapshot, or none if it had already ended
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Snapshots"}
        default: {$ref: "#/components/responses/Error"}
  /v1/watch:
    get:
      operationId: watchTree
      summary: Stream the changes of the tree
      parameters:
        - $ref: "#/components/parameters/Names"
        - name: from_version
          in: query
          description: By default the current version, read with consistency and min_version
          schema: {$ref: "#/components/schemas/Count"}
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/Consistency"
        - name: heartbeat
          in: query
          description: Send empty lines while idle
          schema: {type: boolean, default: false}
        - name: max_links
          in: query
          description: List at most this many links per line, and add the fields that end in _count
          example: 10
          schema: {$ref: "#/components/schemas/Count"}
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
        - name: consistency
          in: query
          description: With local, only the names that this node knows, also in a partition
          schema: {$ref: "#/components/schemas/Consistency"}
      responses:
        "200": {$ref: "#/components/responses/Sites"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/add:
    post:
      operationId: addSites
      summary: Store site names
      security: [{token: [write]}, {}]
      parameters:
        - {name: dry_run, in: query, description: Only check them, schema: {type: boolean, default: false}}
        - {name: literal_names, in: query, schema: {type: boolean}}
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
                      name: {type: string, minLength: 1, maxLength: 255, description: Up to 255 bytes of UTF-8}
            example: {sites: [{name: Aachen}]}
      responses:
        "200": {$ref: "#/components/responses/Sites"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs:
    post:
      operationId: startJob
      summary: Start or resume a job in a session, and end its previous session
      security: [{token: [write]}, {}]
      parameters:
        - name: key
          in: query
          required: true
          example: "7"
          schema: {$ref: "#/components/schemas/Id"}
        - {name: session, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: restart, in: query, description: Count from 0, schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The number of updates that the job has stored, and of all others since its first
          content:
            application/json:
              schema:
                type: object
                required: [update_count, other_update_count]
                properties:
                  update_count: {$ref: "#/components/schemas/Count"}
                  other_update_count: {$ref: "#/components/schemas/Count"}
                  job_checksum: {$ref: "#/components/schemas/Id"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/finish:
    post:
      operationId: finishJob
      summary: Remove the job of a session
      security: [{token: [write]}, {}]
      parameters:
        - {name: session, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200":
          description: The session has ended, and has no job
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources:
    get:
      operationId: listSources
      summary: All sources and their offsets
      responses:
        "200":
          description: In the order of their names
          content:
            application/json:
              schema:
                type: object
                required: [sources]
                properties:
                  sources: {type: array, items: {$ref: "#/components/schemas/Source"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/{name}:
    post:
      operationId: openSource
      summary: Make a session the only writer of a source, which is created if absent
      security: [{token: [write]}, {}]
      parameters:
        - $ref: "#/components/parameters/SourceName"
        - {name: session, in: query, required: true, description: A new session, schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200":
          description: No request of an earlier writer can apply any more
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Source"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getSource
      summary: The offset of a source, without fencing its writer
      parameters:
        - $ref: "#/components/parameters/SourceName"
      responses:
        "200":
          description: The source
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Source"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSource
      summary: Fence the writer of a source, and remove its offset
      security: [{token: [write]}, {}]
      parameters:
        - $ref: "#/components/parameters/SourceName"
        - {name: session, in: query, required: true, description: A new session, schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200":
          description: The source is deleted, and the session has ended
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/link-ids/guard:
    post:
      operationId: guardLinkIds
      summary: Refuse a session's consecutive puts once they reach an id that another client has put
      security: [{token: [write]}, {}]
      parameters:
        - {name: session, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - name: first_link_id
          in: query
          required: true
          example: "100"
          schema: {$ref: "#/components/schemas/Id"}
      responses:
        "200":
          description: The guard covers all updates after this version
          content:
            application/json:
              schema:
                type: object
                required: [version]
                properties:
                  version: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: The log leader's view of the cluster
      parameters:
        - name: detail
          in: query
          description: >-
            `node` omits the forest and shard services of other nodes. `standard` omits the shards'
            metrics in a cluster of more than 64 nodes.
          schema: {enum: [node, standard, full], default: standard}
      responses:
        "200":
          description: The status
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/endpoints:
    get:
      operationId: getEndpoints
      summary: The URLs that the nodes advertise, according to this node's cluster map
      responses:
        "200":
          description: The URL of this node, and those of all nodes that are not drained
          content:
            application/json:
              schema:
                type: object
                required: [cluster_id, own_endpoint, endpoints]
                properties:
                  cluster_id: {$ref: "#/components/schemas/Id"}
                  own_endpoint: {type: string}
                  endpoints: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster-id:
    get:
      operationId: getClusterId
      summary: The id by which a client verifies a discovered node before it sends a token
      security: []
      responses:
        "200":
          description: The random id that the cluster got when it was created
          content:
            application/json:
              schema:
                type: object
                required: [cluster_id]
                properties:
                  cluster_id: {$ref: "#/components/schemas/Id"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup:
    post:
      operationId: callBackup
      summary: One step of `spantree backup` or `spantree restore`; not meant for other clients
      security: [{token: [admin]}, {}]
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, description: A BackupRequest of src/wire/backup.proto}
            example: "\x0a\x00"  # Asks for the layout.
      responses:
        "200":
          description: A BackupReply
          content:
            application/octet-stream:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/init:
    post:
      operationId: foundCluster
      summary: Make one attempt to found a new cluster of the waiting nodes
      description: >-
        Repeat it with the same request_id while it gets 503, whose message says what the founding
        waits for. It gets 409 if a cluster exists that another request has founded.
      security: [{token: [admin]}, {}]
      parameters:
        - name: request_id
          in: query
          required: true
          description: Drawn at random for each founding.
          schema: {type: integer, format: int64, minimum: 0, maximum: 4294967295}
          example: 2718281828
      responses:
        "200":
          description: This node is a member of the cluster that request_id has founded
          content:
            application/json:
              schema:
                type: object
                required: [cluster_id]
                properties:
                  cluster_id: {type: string, pattern: "^[0-9]+$"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/nodes:
    get:
      operationId: listNodes
      summary: The nodes, their roles and their replicas
      security: [{token: [admin]}, {}]
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/nodes/drain:
    post:
      operationId: drainNodes
      summary: Start to move all replicas off nodes
      security: [{token: [admin]}, {}]
      parameters:
        - $ref: "#/components/parameters/Nodes"
        - $ref: "#/components/parameters/Revision"
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/nodes/set-role:
    post:
      operationId: setRole
      summary: Set the roles of nodes, and end their drain
      security: [{token: [admin]}, {}]
      parameters:
        - $ref: "#/components/parameters/Nodes"
        - $ref: "#/components/parameters/Revision"
        - name: role
          in: query
          required: true
          description: auto, gateway, or log, forest and shard joined by a plus sign
          example: auto
          schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/finalize-upgrade:
    post:
      operationId: finalizeUpgrade
      summary: Activate a protocol version that all nodes support. No rollback is possible afterwards.
      security: [{token: [admin]}, {}]
      parameters:
        - name: protocol_version
          in: query
          required: true
          description: At least the active version, which changes nothing
          example: 7
          schema: {type: integer}
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/nodes/remove:
    post:
      operationId: removeNodes
      summary: Start to drain nodes, which then leave the cluster
      security: [{token: [admin]}, {}]
      parameters:
        - $ref: "#/components/parameters/Nodes"
        - $ref: "#/components/parameters/Revision"
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkReadiness
      summary: Whether the cluster is available or only awaits a restore, and this node has caught up since its start
      security: []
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
                  protocol_version: {type: integer, description: The active one}
                  version: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}
  /livez:
    get:
      operationId: checkLiveness
      summary: Whether this node's process responds, whatever the state of the cluster
      security: []
      responses:
        "200":
          description: Live
          content:
            application/json:
              schema:
                type: object
                required: [live]
                properties:
                  live: {const: true}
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
        default: {$ref: "#/components/responses/Error"}
  /:
    get:
      operationId: getConsole
      summary: The web console
      security: []
      responses:
        "200":
          description: Its page
          content:
            text/html: {}
        default: {$ref: "#/components/responses/Error"}
  /console/{file}:
    get:
      operationId: getConsoleFile
      summary: A file of the web console
      security: []
      parameters:
        - {name: file, in: path, required: true, example: main.js, schema: {type: string}}
      responses:
        "200":
          description: The file
          content: {text/html: {}, text/css: {}, text/javascript: {}, image/svg+xml: {}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: >-
        Needed by a node with --security-dir. The admin token includes the write level, which
        includes the read level.
  parameters:
    Nodes:
      name: nodes
      in: query
      required: true
      description: Node ids
      example: "3"
      schema: {type: string, pattern: "^[0-9]+(,[0-9]+)*$"}
    Revision:
      name: revision
      in: query
      description: Of a node list; a node that another request has changed since is not changed
      schema: {$ref: "#/components/schemas/Count"}
    Names:
      name: names
      in: query
      description: Sites in the body of an update, and in a response, may be names. An explicit false drops a site's leading zeros in a CSV body
      schema: {type: boolean}
    SourceName:
      name: name
      in: path
      required: true
      example: prices
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$"}
    LinkId:
      name: link_id
      in: path
      required: true
      example: "2"
      schema: {$ref: "#/components/schemas/Id"}
    SiteA:
      name: site_a
      in: query
      required: true
      example: "10"
      schema: {$ref: "#/components/schemas/Site"}
    SiteB:
      name: site_b
      in: query
      required: true
      example: "12"
      schema: {$ref: "#/components/schemas/Site"}
    RootSite:
      name: root_site
      in: query
      required: true
      example: "10"
      schema: {$ref: "#/components/schemas/Site"}
    Consistency:
      name: consistency
      in: query
      description: With local, one replica answers, also in a partition; its answer may be stale
      schema: {$ref: "#/components/schemas/Consistency"}
    MinVersion:
      name: min_version
      in: query
      description: Answer at this version or later, with either consistency
      schema: {$ref: "#/components/schemas/Count"}
    AtVersion:
      name: at_version
      in: query
      description: Answer at exactly the snapshot with this version, or fail with snapshot_expired
      schema: {$ref: "#/components/schemas/Count"}
    SnapshotVersion:
      name: version
      in: path
      required: true
      schema: {$ref: "#/components/schemas/Count"}
    SnapshotId:
      name: snapshot_id
      in: query
      schema: {$ref: "#/components/schemas/Id"}
    Ttl:
      name: ttl_s
      in: query
      description: An alternative to the field of the body
      example: 600
      schema: {$ref: "#/components/schemas/Ttl"}
  responses:
    Nodes:
      description: The node table, with the request committed
      content:
        application/json:
          schema:
            type: object
            required: [revision, settled, nodes, removed_nodes]
            properties:
              removed_nodes:
                type: array
                description: The last 128 removed nodes, the oldest first
                items:
                  type: object
                  required: [id, address]
                  properties:
                    id: {type: integer}
                    address: {type: string}
              revision: {$ref: "#/components/schemas/Count"}
              protocol_version: {type: integer, description: The active one}
              settled: {type: boolean, description: "No replica is missing, all serve and no move is planned"}
              warning: {type: string, description: "Present while too few nodes run for a change of the log members; it names the remedy"}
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
                    software_version: {type: string}
                    min_protocol_version: {type: integer, description: Of the program that the node last ran}
                    max_protocol_version: {type: integer}
                    roles: {type: array, items: {enum: [log, forest, shard]}}
                    fixed_roles: {type: boolean}
                    state: {enum: [active, draining, drained, removing]}
                    healthy: {type: [boolean, "null"], description: "False if it is unreachable or stalled; null without roles"}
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
    Consistency:
      type: string
      enum: [linearizable, local]
      default: linearizable
    Count: {type: integer, format: int64, minimum: 0}
    Id: {type: string, pattern: "^[0-9]{1,20}$", description: An unsigned 64-bit integer}
    IdInput:
      oneOf:
        - $ref: "#/components/schemas/Id"
        - $ref: "#/components/schemas/Count"
    Site: {type: string, minLength: 1, maxLength: 255, description: "An id, or a name of up to 255 bytes of UTF-8"}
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
    Offset: {type: string, minLength: 1, maxLength: 1024, description: "Up to 1,024 bytes of UTF-8"}
    Source:
      type: object
      required: [name, offset, updates_after_offset, session]
      properties:
        name: {type: string}
        offset: {oneOf: [{$ref: "#/components/schemas/Offset"}, {type: "null"}]}
        updates_after_offset: {$ref: "#/components/schemas/Count"}
        session: {oneOf: [{$ref: "#/components/schemas/Id"}, {type: "null"}]}
    Ttl: {type: integer, minimum: 1, maximum: 3600, default: 300, description: Seconds}
    SnapshotRequest:
      type: object
      additionalProperties: false
      properties:
        ttl_s: {$ref: "#/components/schemas/Ttl"}
    Snapshot:
      type: object
      required: [version, ttl_s, snapshot_id, replica_count]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        ttl_s: {type: integer, description: "The remaining seconds, rounded up"}
        snapshot_id: {$ref: "#/components/schemas/Id"}
        replica_count: {type: integer, description: The forest replicas that hold it and have replied}
    Snapshots:
      type: object
      required: [snapshots]
      properties:
        snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
    OptionalLink:
      oneOf:
        - $ref: "#/components/schemas/Link"
        - type: "null"
    Update:
      type: object
      description: put takes all fields, reprice link_id and cost, delete only link_id. The others are absent, null or empty
      required: [op, link_id]
      additionalProperties: false
      properties:
        op: {enum: [put, delete, reprice]}
        link_id: {$ref: "#/components/schemas/IdInput"}
        site_a: {anyOf: [{$ref: "#/components/schemas/SiteInput"}, {enum: [null, ""]}]}
        site_b: {anyOf: [{$ref: "#/components/schemas/SiteInput"}, {enum: [null, ""]}]}
        cost:
          type: [string, number, "null"]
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
        link: {$ref: "#/components/schemas/OptionalLink"}
    Path:
      type: object
      required: [version, connected, total_cost, links]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        connected: {type: boolean}
        total_cost: {$ref: "#/components/schemas/Decimal"}
        links: {type: array, maxItems: 250000, items: {$ref: "#/components/schemas/Link"}}
    LinkIds:
      type: object
      required: [links]
      additionalProperties: false
      properties:
        links:
          type: array
          maxItems: 10000
          items:
            type: object
            required: [link_id]
            additionalProperties: false
            properties:
              link_id: {$ref: "#/components/schemas/IdInput"}
    SiteList:
      type: object
      required: [sites]
      additionalProperties: false
      properties:
        sites:
          type: array
          maxItems: 100000
          items:
            type: object
            required: [site]
            additionalProperties: false
            properties:
              site: {$ref: "#/components/schemas/SiteInput"}
    Subtree:
      type: object
      required: [version, site_count, total_cost]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        site_count: {$ref: "#/components/schemas/Count"}
        total_cost: {$ref: "#/components/schemas/Decimal"}
    Subtrees:
      type: object
      required: [version, results]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        results:
          type: array
          items:
            oneOf:
              - $ref: "#/components/schemas/Subtree"
              - $ref: "#/components/schemas/Error"
    ConnectingSubtree:
      type: object
      required: [version, component_count, total_cost, links]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        component_count: {$ref: "#/components/schemas/Count"}
        total_cost: {$ref: "#/components/schemas/Decimal"}
        links: {type: array, maxItems: 1000000, items: {$ref: "#/components/schemas/Link"}}
    LinkDetails:
      type: object
      required: [version, link, in_tree]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        link: {$ref: "#/components/schemas/OptionalLink"}
        in_tree: {type: boolean}
    Tolerance:
      type: object
      required: [version, link, in_tree, kind, swap_link, swap_cost, swaps_at_equal_cost]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        link: {$ref: "#/components/schemas/OptionalLink"}
        in_tree: {type: boolean}
        kind: {enum: [tree, non_tree, bridge, self_loop, absent]}
        swap_link: {$ref: "#/components/schemas/OptionalLink"}
        swap_cost:
          oneOf:
            - $ref: "#/components/schemas/Decimal"
            - type: "null"
        swaps_at_equal_cost: {type: [boolean, "null"]}
    LinkResults:
      type: object
      required: [version, results]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        results:
          type: array
          items:
            anyOf:
              - $ref: "#/components/schemas/Tolerance"
              - $ref: "#/components/schemas/LinkDetails"
    TreeSummary:
      type: object
      required: [total_cost, link_count, site_count, component_count]
      properties:
        total_cost: {$ref: "#/components/schemas/Decimal"}
        link_count: {$ref: "#/components/schemas/Count"}
        site_count: {$ref: "#/components/schemas/Count"}
        component_count: {$ref: "#/components/schemas/Count"}
    RepricedLink:
      type: object
      required: [link_id, site_a, site_b, cost, old_cost]
      properties:
        link_id: {$ref: "#/components/schemas/Id"}
        site_a: {$ref: "#/components/schemas/Site"}
        site_b: {$ref: "#/components/schemas/Site"}
        cost: {$ref: "#/components/schemas/Decimal"}
        old_cost: {$ref: "#/components/schemas/Decimal"}
    DiffHeader:
      type: object
      required: [from_version, version, before, after]
      properties:
        from_version: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Count"}
        before: {$ref: "#/components/schemas/TreeSummary"}
        after: {$ref: "#/components/schemas/TreeSummary"}
    DiffPart:
      type: object
      description: A moved link is in left and in entered
      required: [entered, left, repriced]
      properties:
        entered: {type: array, items: {$ref: "#/components/schemas/Link"}}
        left: {type: array, items: {$ref: "#/components/schemas/Link"}}
        repriced: {type: array, items: {$ref: "#/components/schemas/RepricedLink"}}
    DiffCounts:
      type: object
      required: [entered_count, left_count, repriced_count]
      properties:
        entered_count: {$ref: "#/components/schemas/Count"}
        left_count: {$ref: "#/components/schemas/Count"}
        repriced_count: {$ref: "#/components/schemas/Count"}
    WhatIf:
      type: object
      description: Each list of links is ordered by id. A moved tree link is in left and in entered
      required: [version, before, after, entered, left, repriced, no_op_indexes]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        before: {$ref: "#/components/schemas/TreeSummary"}
        after: {$ref: "#/components/schemas/TreeSummary"}
        entered: {type: array, items: {$ref: "#/components/schemas/Link"}}
        left: {type: array, items: {$ref: "#/components/schemas/Link"}}
        repriced: {type: array, items: {$ref: "#/components/schemas/RepricedLink"}}
        no_op_indexes:
          description: Of the updates that delete or reprice an absent link, from 0
          type: array
          items: {$ref: "#/components/schemas/Count"}
    NoOps:
      type: object
      required: [first_version, version, no_op_versions]
      properties:
        first_version: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Count"}
        no_op_versions: {type: array, items: {$ref: "#/components/schemas/Count"}}
    TreeChange:
      type: object
      required: [from_version, version, removed, added, entered_ids, left_ids, repriced_ids, total_cost]
      properties:
        from_version: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Count"}
        removed_count: {$ref: "#/components/schemas/Count"}
        added_count: {$ref: "#/components/schemas/Count"}
        entered_count: {$ref: "#/components/schemas/Count"}
        left_count: {$ref: "#/components/schemas/Count"}
        repriced_count: {$ref: "#/components/schemas/Count"}
        removed: {type: array, items: {$ref: "#/components/schemas/Link"}}
        added: {type: array, items: {$ref: "#/components/schemas/Link"}}
        entered_ids: {type: array, items: {$ref: "#/components/schemas/Id"}}
        left_ids: {type: array, items: {$ref: "#/components/schemas/Id"}}
        repriced_ids:
          description: The links that stayed in the tree at another cost; each is in removed and in added
          type: array
          items: {$ref: "#/components/schemas/Id"}
        total_cost: {$ref: "#/components/schemas/Decimal"}
    Status:
      type: object
      required: [node, generation_id, leader, coordinator, available, healthy, version, visible_version, services]
      properties:
        node: {$ref: "#/components/schemas/Count"}
        generation_id:
          type: string
          pattern: "^[0-9]+$"
          description: >-
            Drawn by the last `spantree recover`, or 0. Every response of a member has it in the header
            Spantree-Generation-Id, beside Spantree-Cluster-Id. Any request with the header
            `Spantree-Min-Generation: CLUSTER_ID/GENERATION_ID` gets 503 from a node of that cluster
            whose generation is neither that one nor recovered from it.
        origin_cluster_id:
          type: string
          pattern: "^[0-9]+$"
          description: >-
            The id of the cluster whose backup this one was restored from. Absent without a restore,
            and if release 0.2.0 or an earlier one took or restored the backup.
        leader: {$ref: "#/components/schemas/Count"}
        coordinator: {type: [integer, "null"], format: int64}
        available: {type: boolean, description: "A majority of the log can store entries, a forest replica and every slot are serving, and no restore is incomplete"}
        outage_cause: {type: string, description: "Why the cluster is not available. Absent if it is."}
        healthy:
          type: boolean
          description: >-
            The cluster is available, and accepts writes. Every role has all its replicas, all of them serve,
            and none is moving. No log is corrupt, and no other generation competes. If it is false,
            `problems` has the cause. A refusal of puts alone is listed there, but leaves it true.
        version: {$ref: "#/components/schemas/Count"}
        visible_version: {$ref: "#/components/schemas/Count"}
        epoch: {$ref: "#/components/schemas/Count"}
        truncated_version: {$ref: "#/components/schemas/Count"}
        origin_version:
          allOf: [{$ref: "#/components/schemas/Count"}]
          description: The version to which the last restore or recovery has skipped, or 0
        protocol_version: {type: integer, description: The active one}
        problems: {type: array, items: {type: string}, description: For people; the wording may change}
        services:
          type: array
          items:
            type: object
            required: [node, role, state, metrics]
            properties:
              node: {$ref: "#/components/schemas/Count"}
              role: {enum: [log, forest, shard]}
              state: {type: string}
              software_version: {type: string}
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
                     outcome_unknown, unauthenticated, forbidden, cluster_exists, conflict,
                     snapshot_expired, internal]
            message: {type: string}
            is_size_refusal:
              type: boolean
              description: >-
                Only with memory_full. True if a smaller request can succeed, and false if a node
                is full.
            committed_version:
              type: integer
              minimum: 1
              description: >-
                Only with outcome_unknown. The log has committed the write, and it ends at this
                version. Reads include it once its epoch has committed.
