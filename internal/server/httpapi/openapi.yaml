openapi: 3.0.3
info:
  title: Readgate
  version: "1"
  description: >-
    Shared documents, called shards, for agents. Readgate records every read of a session and rejects its
    commit if any of them has gone stale. Any path may be preceded by /s/{session}, /t/{token} or both.
    The slashes of a shard's name may be sent as they are, or percent-encoded. Where several errors apply, the first of
    these wins: the key's outcome, 410, stale_read, unread_target, 412, edit_mismatch, not_your_turn.
security: [{}, {bearer: []}, {basic: []}]
paths:
  /v1/shards/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/session"
      - {name: If-Match, in: header, description: 'Versions, as "n" or *, one of which the shard must have.', schema: {type: string}}
      - {name: If-None-Match, in: header, description: 'Versions, as "n" or *, that the shard must not have.', schema: {type: string}}
    get:
      operationId: readShard
      summary: Read a shard. Every later commit of the session is checked against this read.
      parameters:
        - {name: Prefer, in: header, description: 'With outline, a shard under --parts gives a line of advice and its outline, with Preference-Applied and no ETag.', schema: {type: string}}
        - {name: whole, in: query, description: Gives the content in spite of that preference., allowEmptyValue: true, schema: {type: string}}
      responses: &read
        "200":
          description: The content, byte for byte, with the type that it was written with.
          headers: &versioned
            Shard-Version: {$ref: "#/components/headers/Shard-Version"}
            ETag: {required: true, description: The version in quotes., schema: {type: string}}
          content: &bytes
            "*/*": {}
        "304":
          description: The shard has a version named in If-None-Match, and the session has been sent that version. This is a read too, but after a * it replaces none and permits no write.
          headers: *versioned
        "404": &absent
          description: The shard does not exist. This is a read too.
          headers:
            Shard-Version: {$ref: "#/components/headers/Shard-Version"}
          content: &problem
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        "407": &proxyRefusal {$ref: "#/components/responses/ProxyRefusal"}
        default: &refusal {$ref: "#/components/responses/Refusal"}
    head:
      operationId: glanceAtShard
      summary: Learn a shard's version. It counts as a read, but replaces none and does not permit a write.
      responses: *read
    put:
      operationId: writeShard
      summary: Commit a shard's whole content. A body that is not chunked needs a Content-Length, even of 0.
      parameters: &committing
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/prefer"
        - $ref: "#/components/parameters/receipt"
      requestBody: {content: *bytes}
      responses: &committed
        "200": {$ref: "#/components/responses/Accepted"}
        "407": *proxyRefusal
        "409": {$ref: "#/components/responses/Rejected"}
        "410": {$ref: "#/components/responses/Unprovable"}
        default: *refusal
    post:
      operationId: postShard
      summary: The same as PUT.
      parameters: *committing
      requestBody: {content: *bytes}
      responses: *committed
    patch:
      operationId: patchShard
      summary: Commit a change to a JSON shard that the session has fetched. The rest of its text stays as it is.
      parameters: *committing
      requestBody:
        required: true
        content:
          application/merge-patch+json: {schema: {description: RFC 7396. A null removes its member.}}
          application/json-patch+json: {schema: {description: RFC 6902., type: array, maxItems: 1000, items: {type: object}}}
      responses: *committed
    delete:
      operationId: deleteShard
      summary: Commit a shard's deletion.
      parameters: *committing
      responses: *committed
  /v1/commits:
    post:
      operationId: commit
      summary: Commit several writes, all or none.
      parameters: &posting
        - $ref: "#/components/parameters/session"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/prefer"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [writes]
              additionalProperties: false
              properties:
                writes: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Write"}}
                receipt: &receipt {type: string, description: "The receipt of a rejection that showed changes, once the plan has been revised for them."}
      responses: *committed
  /v1/takes:
    post:
      operationId: take
      summary: Move any one shard from a folder to another, or edit one line of a shard under --parts. It needs an Idempotency-Key, and the answer is a fetch of what was taken.
      parameters: *posting
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: Either from and to, or shard, old and new.
              properties:
                from: {type: string, description: A folder ending in a slash.}
                to: {type: string, description: A folder that is not within from.}
                shard: {type: string}
                old: {type: string, description: Text that marks a free line.}
                new: {type: string, description: What replaces it. The line must then no longer have old.}
                receipt: *receipt
      responses:
        "200":
          description: The shard is taken.
          headers:
            Shard-Version: {$ref: "#/components/headers/Shard-Version"}
            Idempotent-Replayed: {$ref: "#/components/headers/Idempotent-Replayed"}
          content:
            application/json:
              schema:
                type: object
                required: [position]
                additionalProperties: false
                properties:
                  position: {$ref: "#/components/schemas/Position"}
                  shard: {type: string, description: The new name.}
                  line: {type: string, description: "The new line, without its line break."}
                  content: {type: string, description: Left out if the shard has changed since it was taken.}
                  content_type: {type: string}
                  encoding: {type: string, enum: [base64], description: Given if the content is not text.}
                  text: {type: string, description: "With base64, if the content is text but for some bytes: that text, with U+FFFD in their place."}
                  detail: {type: string, description: What to do if the content is left out.}
                  observed: {type: object, description: As for any commit.}
        "409": {$ref: "#/components/responses/Rejected"}
        "407": *proxyRefusal
        default: *refusal
  /v1/parts/{name}:
    get:
      operationId: readPart
      summary: Read one part of a shard under --parts. The read is current while its question has the same answer, and permits edits inside the part.
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/session"
        - {name: outline, in: query, description: "The headings of Markdown, or the top-level pointers of JSON. Give exactly one of these five.", allowEmptyValue: true, schema: {type: string}}
        - {name: section, in: query, description: "A heading's title, or its line in the outline.", schema: {type: string}}
        - {name: pointer, in: query, description: A JSON pointer (RFC 6901)., schema: {type: string}}
        - {name: lines, in: query, description: The lines that contain this text., schema: {type: string}}
        - {name: line, in: query, description: The lines that equal this text., schema: {type: string}}
      responses:
        "200":
          description: The part. A 404 or a 422 is a read too.
          headers:
            Shard-Version: {$ref: "#/components/headers/Shard-Version"}
          content: *bytes
        "404": *absent
        "407": *proxyRefusal
        default: *refusal
  /v1/diffs/{name}:
    get:
      operationId: readChanges
      summary: Read a shard as a diff from a version that the session has read. It counts as a GET of the current version.
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/session"
        - {name: from, in: query, required: true, schema: {$ref: "#/components/schemas/Position"}}
      responses:
        "200":
          description: A unified diff if there is a Diff-From header, and otherwise the whole content.
          headers:
            Shard-Version: {$ref: "#/components/headers/Shard-Version"}
            Diff-From: {schema: {$ref: "#/components/schemas/Position"}}
          content: *bytes
        "404": *absent
        "407": *proxyRefusal
        default: *refusal
  /v1/shards:
    get:
      operationId: listShards
      summary: List the names under a prefix. The listing goes stale when another session creates or deletes a shard there.
      parameters:
        - $ref: "#/components/parameters/session"
        - {name: prefix, in: query, description: Empty or ending in a slash., allowEmptyValue: true, schema: {type: string}}
        - {name: cursor, in: query, description: The next of the page before., schema: {type: string}}
        - {name: limit, in: query, description: The most names on the page; 10000 at most are sent., schema: {type: integer, minimum: 1, default: 1000}}
      responses:
        "200":
          description: One page, in byte order.
          content:
            application/json:
              schema:
                type: object
                required: [shards, next]
                additionalProperties: false
                properties:
                  shards: &names {type: array, items: {type: string}}
                  next: {type: string, nullable: true}
        "407": *proxyRefusal
        default: *refusal
  /v1/search:
    get:
      operationId: searchShards
      summary: Find lines or names under a prefix. The search goes stale when its answer changes, and each shard whose lines it shows counts as read. It permits no write.
      parameters:
        - $ref: "#/components/parameters/session"
        - {name: prefix, in: query, description: Empty or ending in a slash., allowEmptyValue: true, schema: {type: string}}
        - {name: text, in: query, description: What a line must contain., allowEmptyValue: true, schema: {type: string}}
        - {name: regex, in: query, description: "In place of text, a regular expression (RE2) that a line must match.", schema: {type: string}}
        - {name: glob, in: query, description: "Which shards to search, such as *.md. By itself it finds their names.", schema: {type: string}}
        - {name: ignore_case, in: query, allowEmptyValue: true, schema: {type: boolean}}
        - {name: names_only, in: query, description: Show no lines., allowEmptyValue: true, schema: {type: boolean}}
        - {name: context, in: query, description: The lines to show on either side of a match., schema: {type: integer, minimum: 0, maximum: 10}}
        - {name: limit, in: query, description: "The most shards on the page: 50 by default and 200 at most, or without lines 200 and 500.", schema: {type: integer, minimum: 1}}
        - {name: cursor, in: query, description: The next of the page before., schema: {type: string}}
      responses:
        "200":
          description: One page, in byte order.
          content:
            application/json:
              schema:
                type: object
                required: [position, matches, next]
                additionalProperties: false
                properties:
                  position: {$ref: "#/components/schemas/Position"}
                  matches: {type: array, items: {$ref: "#/components/schemas/Match"}}
                  next: {type: string, nullable: true, description: Set if the page is full.}
        "407": *proxyRefusal
        default: *refusal
  /v1/changes:
    get:
      operationId: listChanges
      summary: List the accepted commits after a position, in order. Each shard that is shown counts as read, at its last version on the page. So does the prefix, unless there is more.
      parameters:
        - $ref: "#/components/parameters/session"
        - {name: since, in: query, description: "A position, such as the next of the page before, or now. The default is 0.", schema: {type: string}}
        - {name: prefix, in: query, description: Empty or ending in a slash., allowEmptyValue: true, schema: {type: string}}
        - {name: limit, in: query, description: The most commits on the page; 10000 at most are sent., schema: {type: integer, minimum: 1, default: 1000}}
        - name: wait
          in: query
          description: Hold the answer until there is a commit to show, for at most this many seconds, up to 300. With no value, for 2.
          allowEmptyValue: true
          schema: {type: string}
      responses:
        "200":
          description: One page. It may be empty though there is more.
          content:
            application/json:
              schema:
                type: object
                required: [commits, next, more]
                additionalProperties: false
                properties:
                  commits:
                    type: array
                    items:
                      type: object
                      required: [position, time, session, shards]
                      additionalProperties: false
                      properties:
                        position: {type: integer, description: The version that it gave its shards.}
                        time: {type: string, format: date-time}
                        session: {type: string}
                        shards: {type: array, items: {type: string}, description: Those under the prefix that it wrote or deleted.}
                        deleted: {type: array, items: {type: string}, description: Those of them that it deleted.}
                  next: {type: integer, description: The since of the next page.}
                  more: {type: boolean, description: The page stops short of the present.}
        "407": *proxyRefusal
        default: *refusal
  /v1/session:
    parameters: [{$ref: "#/components/parameters/session"}]
    get:
      operationId: showSession
      summary: Show the reads that count now. This is not itself a read.
      parameters:
        - name: wait
          in: query
          description: Hold the answer until a read is stale, for at most this many seconds, up to 300. With no value, for under 3.
          allowEmptyValue: true
          schema: {type: string}
      responses:
        "200":
          description: The session's reads.
          content:
            application/json:
              schema:
                type: object
                required: [reads]
                additionalProperties: false
                properties:
                  reads: {type: array, items: {$ref: "#/components/schemas/Read"}}
                  stale: {type: boolean, description: "Some read is stale, so a commit would be rejected."}
                  near_limit:
                    type: object
                    description: Present once the session has used three quarters of its limit on distinct reads.
                    properties: {used: {type: integer}, limit: {type: integer}}
                  pruned: {type: boolean, description: The reads are incomplete and every commit is refused.}
        default: *refusal
    delete:
      operationId: resetSession
      tags: [launchers]
      summary: Declare that the agent's memory is gone. Never offer this to the agent itself.
      parameters: &keyed [{$ref: "#/components/parameters/key"}]
      responses: &done
        "204": {description: Done.}
        default: *refusal
  /v1/session/reset:
    parameters: [{$ref: "#/components/parameters/session"}]
    post:
      operationId: compactSession
      tags: [launchers]
      summary: Declare that the agent remembers only some of what it read. Those reads go on counting, and permit no write. A pruned session gets 410.
      parameters: *keyed
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [keep]
              additionalProperties: false
              properties:
                keep: &readNames {type: array, items: {type: string}, description: "Shards, each with its parts, and the prefixes of listings and searches. Each must have been read."}
      responses: *done
  /v1/session/fork:
    parameters: [{$ref: "#/components/parameters/session"}]
    post:
      operationId: forkSession
      tags: [launchers]
      summary: Copy a parent's reads to this session, before its agent starts. The copies count, replace nothing, and permit no write.
      parameters: *keyed
      requestBody: &handoff
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [from]
              additionalProperties: false
              properties:
                from: {type: string, description: Another session of the same holder.}
                only: *readNames
      responses: &copied
        "200":
          description: The reads are copied.
          headers:
            Idempotent-Replayed: {$ref: "#/components/headers/Idempotent-Replayed"}
          content:
            application/json:
              schema:
                type: object
                required: [copied]
                additionalProperties: false
                properties:
                  copied: {type: integer, description: How many reads.}
                  pruned: {type: boolean, description: "The other session was pruned, and so this one now is too."}
        "410": {$ref: "#/components/responses/Unprovable"}
        default: *refusal
  /v1/session/join:
    parameters: [{$ref: "#/components/parameters/session"}]
    post:
      operationId: joinSession
      tags: [launchers]
      summary: Copy a child's reads to this session, before its agent is shown the child's result. Otherwise it is like a fork.
      parameters: *keyed
      requestBody: *handoff
      responses: *copied
  /mcp:
    post:
      operationId: callTools
      summary: The same reads and commits, as the tools of a Model Context Protocol server.
      parameters: [{$ref: "#/components/parameters/session"}]
      requestBody: {required: true, description: A JSON-RPC message., content: {application/json: {}}}
      responses:
        "200": {description: "The JSON-RPC answer. A rejection is a tool's result, with isError set.", content: {application/json: {}}}
        "202": {description: The message was a notification.}
        default: {description: "A JSON-RPC error, or a problem.", content: *bytes}
  /v1/cluster:
    get:
      operationId: showCluster
      tags: &operators [operators]
      summary: Show the cluster as this node sees it.
      responses:
        "200":
          description: The cluster.
          content:
            application/json:
              schema:
                type: object
                required: [leader]
                properties:
                  leader: {type: integer, description: The node that orders commits; -1 during an election.}
                  node: {type: integer, description: The node that answers.}
                  position: {$ref: "#/components/schemas/Position"}
                  replicas: {type: integer}
                  moving: {type: integer, description: How many partitions are being copied to another node.}
                  settings: {type: object, description: "Those that decide verdicts, such as read-scope."}
                  reasons:
                    type: array
                    description: What is wrong with this node, the worst first. Absent if nothing is.
                    items: {type: object, properties: {code: {type: string}, text: {type: string}}}
                  waiting:
                    type: object
                    description: Present while the node knows why there is no leader.
                    properties:
                      for: {type: array, nullable: true, items: {type: integer}, description: The members that it does not hear from.}
                      reason: {type: string}
                      command: {type: string, description: How an operator can vouch for the disk that it waits for.}
                      give_up: {type: string, description: How an operator can end its wait for a longer log.}
                  nodes:
                    type: array
                    nullable: true
                    items:
                      type: object
                      properties:
                        id: {type: integer}
                        url: {type: string}
                        up: {type: boolean}
                        sequencer: {type: boolean, description: It is a member of the sequencer.}
                        partitions: {type: integer}
        default: *refusal
  /v1/cluster/nodes/{id}:
    delete:
      operationId: removeNode
      tags: *operators
      summary: Move a node's replicas elsewhere and take it out of the cluster.
      parameters: [{name: id, in: path, required: true, schema: {type: integer, minimum: 0}}]
      responses: *done
  /v1/admin/tokens:
    get:
      operationId: listTokens
      tags: *operators
      summary: List the tokens in force, and those that have lately expired.
      responses:
        "200":
          description: The tokens, without their secrets.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        default: *refusal
    post:
      operationId: issueToken
      tags: *operators
      summary: Issue a token, or trust an issuer's JWTs.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Grant"}
      responses:
        "200":
          description: The token, with the secret that is shown only this once. That of a trust is empty.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Token"
                  - {type: object, required: [secret], properties: {secret: {type: string}}}
        default: *refusal
  /v1/admin/tokens/resume:
    post:
      operationId: resumeTokens
      tags: *operators
      summary: Put tokens that a restore has suspended in force again. Give one of the two properties.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {ids: {type: array, items: {type: string}}, all: {type: boolean}}}
      responses: *done
  /v1/admin/tokens/retire:
    post:
      operationId: retireToken
      tags: *operators
      summary: Withdraw a first admin token, also from nodes that are given it later.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [secret], properties: {secret: {type: string}}}
      responses: *done
  /v1/admin/tokens/{id}:
    delete:
      operationId: revokeToken
      tags: *operators
      summary: Revoke a token.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses: *done
  /v1/admin/epochs:
    get:
      operationId: listEpochs
      tags: *operators
      summary: List the epochs that are in use, each with its number, holders and count of tokens.
      responses:
        "200": {description: The epochs., content: {application/json: {schema: {type: object, required: [epochs], properties: {epochs: {type: array, items: {type: object}}}}}}}
        default: *refusal
    post:
      operationId: beginEpoch
      tags: *operators
      summary: Give holders that have no token yet an epoch of their own.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [holders]
              properties:
                holders: {type: array, items: {type: string}}
                agents_have_stopped: {type: boolean, description: Needed for a holder that may have had a token before. Its agents would lose their reads and keys.}
      responses:
        "200": {description: The epoch., content: {application/json: {schema: {type: object, required: [number], properties: {number: {type: integer}}}}}}
        default: *refusal
  /v1/admin/epochs/{number}:
    delete:
      operationId: retireEpoch
      tags: *operators
      summary: End an epoch's tokens for ever and drop its tombstones, once its agents have stopped.
      parameters: [{name: number, in: path, required: true, schema: {type: integer}}]
      responses: *done
  /v1/admin/shard:
    get:
      operationId: peekAtShard
      tags: *operators
      summary: Get a shard, or an earlier version of it. This is no read of any session.
      parameters: [{$ref: "#/components/parameters/shardInQuery"}, {name: version, in: query, schema: {$ref: "#/components/schemas/Position"}}]
      responses:
        "200": {description: The content., content: *bytes}
        default: *refusal
    put:
      operationId: overwriteShard
      tags: *operators
      summary: Write a shard without having read it.
      parameters: [{$ref: "#/components/parameters/shardInQuery"}, {$ref: "#/components/parameters/ifVersion"}, {name: never-written, in: query, description: Makes an if-version of 0 refuse a deleted shard too., schema: {type: boolean}}]
      requestBody: {content: *bytes}
      responses: &written
        "200": {description: The position of the commit., content: {application/json: {schema: {type: object}}}}
        default: *refusal
    delete:
      operationId: removeShard
      tags: *operators
      summary: Delete a shard without having read it, and put it in the trash.
      parameters: [{$ref: "#/components/parameters/shardInQuery"}, {$ref: "#/components/parameters/ifVersion"}, {name: trash, in: query, description: With false it keeps no copy., schema: {type: boolean}}]
      responses: *written
  /v1/admin/shard/versions:
    delete:
      operationId: purgeShard
      tags: *operators
      summary: Delete a shard, and erase the content of all its versions from the history and the trash. It may be deleted already.
      parameters: [{$ref: "#/components/parameters/shardInQuery"}, {$ref: "#/components/parameters/ifVersion"}]
      responses: *written
  /v1/admin/revert:
    post:
      operationId: revertShard
      tags: *operators
      summary: Commit an earlier version of a shard again, from its history or the trash. What that replaces goes to the trash.
      parameters: [{$ref: "#/components/parameters/shardInQuery"}, {$ref: "#/components/parameters/ifVersion"}, {name: version, in: query, schema: {$ref: "#/components/schemas/Position"}}]
      responses: *written
  /v1/admin/trash:
    get:
      operationId: listTrash
      tags: *operators
      summary: List the versions that are in the trash, in no order.
      parameters: [{name: name, in: query, description: A shard or a folder to keep to., schema: {type: string}}]
      responses:
        "200": {description: The versions., content: {application/json: {schema: {type: array, items: {type: object, required: [shard, version, bytes, by, time]}}}}}
        default: *refusal
  /v1/admin/trash/purge:
    post:
      operationId: purgeTrash
      tags: *operators
      summary: Remove some versions from the trash.
      requestBody: {content: {application/json: {schema: {type: array, minItems: 1, maxItems: 1000, items: {type: object, required: [shard, version]}}}}}
      responses: *written
  /v1/admin/names:
    get:
      operationId: listNames
      tags: *operators
      summary: List up to 10000 names. This is no read of any session.
      parameters: [{name: prefix, in: query, allowEmptyValue: true, schema: {type: string}}, {name: after, in: query, schema: {type: string}}]
      responses:
        "200": {description: The names and whether there are more., content: {application/json: {schema: {type: object}}}}
        default: *refusal
  /v1/admin/history:
    get:
      operationId: showHistory
      tags: *operators
      summary: List the versions of a shard that are kept, newest first.
      parameters: [{$ref: "#/components/parameters/shardInQuery"}, {name: latest, in: query, description: List only the current version., schema: {type: boolean}}]
      responses:
        "200": {description: The versions., content: {application/json: {schema: {type: object}}}}
        default: *refusal
  /v1/admin/session:
    get:
      operationId: explainSession
      tags: *operators
      summary: Show any session's reads, and which are stale.
      parameters: [{name: name, in: query, required: true, description: The session., schema: {type: string}}]
      responses:
        "200": {description: The reads., content: {application/json: {schema: {type: object}}}}
        default: *refusal
  /v1/admin/sessions:
    get:
      operationId: listSessions
      tags: *operators
      summary: List the sessions that were used last, as far back as the nodes remember, with their reads and losses.
      parameters:
        - {name: holder, in: query, allowEmptyValue: true, schema: {type: string}}
        - {name: text, in: query, description: What the name must have., schema: {type: string}}
        - {name: within, in: query, description: How far back to look., schema: {type: string, example: 10m}}
        - {name: losing, in: query, description: List those that have lost most., schema: {type: boolean}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 50}}
      responses:
        "200": {description: The sessions., content: {application/json: {schema: {type: object, required: [sessions, more, since, silent]}}}}
        default: *refusal
  /v1/sync/changes:
    get:
      operationId: listVersionsToSync
      tags: *operators
      summary: Give the latest version of each shard that has changed, for readgate sync. It needs a token for the folder, and is no read of any session.
      parameters:
        - {name: prefix, in: query, allowEmptyValue: true, schema: {type: string}}
        - {name: origin, in: query, allowEmptyValue: true, description: That of the last answer. With any other it lists every shard., schema: {type: string}}
        - {name: since, in: query, description: The next of the last answer., schema: {$ref: "#/components/schemas/Position"}}
        - {name: wait, in: query, allowEmptyValue: true, description: Wait a while for a change., schema: {type: string}}
      responses:
        "200": {description: The versions by name., content: {application/json: {schema: {type: object, required: [origin, shards, next, more]}}}}
        default: *refusal
  /v1/sync/fetch:
    post:
      operationId: fetchToSync
      tags: *operators
      summary: Give the current versions of the first few of some shards. This is no read of any session.
      parameters: &syncOrigin [{name: Sync-Origin, in: header, required: true, description: The origin of the versions that the client has., schema: {type: string}}]
      requestBody: {content: {application/json: {schema: {type: array, maxItems: 1000, items: {type: string}}}}}
      responses:
        "200":
          description: The versions.
          content: &copies
            application/json:
              schema:
                type: array
                maxItems: 1000
                items:
                  type: object
                  required: [shard, version]
                  properties:
                    shard: {type: string}
                    version: {$ref: "#/components/schemas/Position"}
                    was_absent: {type: boolean, description: In a commit. The version is a deletion.}
                    absent: {type: boolean}
                    content_type: {type: string}
                    content: {type: string, format: byte}
                    never: {type: boolean, description: In a fetch. The shard has never been written.}
                    merge: {type: boolean, description: In a commit. The content may be merged with later versions.}
        default: *refusal
  /v1/sync/history:
    get:
      operationId: listHistoryToSync
      tags: *operators
      summary: List the kept versions of a shard, newest first. This is no read of any session.
      parameters:
        - &syncedShard {name: name, in: query, required: true, schema: {type: string}}
        - &syncedOrigin {name: Sync-Origin, in: header, schema: {type: string}}
      responses:
        "200": {description: The versions., content: {application/json: {schema: {type: object, required: [versions, whole]}}}}
        default: *refusal
  /v1/sync/version:
    get:
      operationId: fetchVersionToSync
      tags: *operators
      summary: Give a kept version of a shard. This is no read of any session.
      parameters: [*syncedShard, *syncedOrigin, {name: version, in: query, required: true, schema: {$ref: "#/components/schemas/Position"}}]
      responses:
        "200": {description: The version., content: {application/json: {schema: {type: object, required: [shard, version]}}}}
        default: *refusal
  /v1/sync/commit:
    post:
      operationId: commitToSync
      tags: *operators
      summary: Write or delete some shards together, if each is still at the version that is named. What that replaces goes to the trash.
      parameters: *syncOrigin
      requestBody: {content: *copies}
      responses:
        "200": {description: The commit's position, content: {application/json: {schema: {type: object, required: [position]}}}}
        default: *refusal
  /v1/admin/import:
    post:
      operationId: importShards
      tags: *operators
      summary: Commit one batch of an import.
      parameters: [{name: overwrite, in: query, schema: {type: boolean}}]
      requestBody: &archive {required: true, description: An uncompressed archive., content: *bytes}
      responses:
        "200": {description: What became of the shards., content: {application/json: {schema: {type: object}}}}
        default: *refusal
  /v1/admin/export:
    get:
      operationId: exportShards
      tags: *operators
      summary: Get the shards under a prefix, as they stood at one position.
      parameters: [{name: prefix, in: query, allowEmptyValue: true, schema: {type: string}}]
      responses: &archived
        "200": {description: An uncompressed archive., content: *bytes}
        default: *refusal
  /v1/admin/backup:
    get:
      operationId: backUp
      tags: *operators
      summary: Get all that a restore needs, as it stood at one position.
      parameters:
        - &lineage {name: lineage, in: query, description: "Refuse with 412 unless the cluster has this lineage, in hexadecimal.", schema: {type: string}}
      responses: *archived
  /v1/admin/backup/lineage:
    post:
      operationId: beginLineage
      tags: *operators
      summary: Get the number that marks this cluster's continuous backups, which the first call draws.
      parameters:
        - *lineage
        - {name: mark, in: query, description: "Remember this name of an object that is about to be stored.", schema: {type: string}}
        - {name: unmark, in: query, description: "With mark, forget this name.", schema: {type: string}}
      responses:
        "200": {description: "The lineage, the position, the time and the nodes' URLs.", content: {application/json: {schema: {type: object}}}}
        default: *refusal
  /v1/admin/backup/segment:
    get:
      operationId: getSegment
      tags: *operators
      summary: Get the commits and keys that follow the end of a continuous backup, or 410 if they are no longer kept.
      parameters:
        - {name: cursor, in: query, required: true, description: "Where the backup ends, as readgate backup --follow sends it.", schema: {type: string}}
        - {name: prove, in: query, description: "The name of the object that ends at the cursor. The answer is an empty 200 if that is in this cluster's past, 412 if it is not, and 410 if the cluster cannot tell.", schema: {type: string}}
        - {name: dated, in: query, description: "Say since when the segment's settings have held, which takes version 6 of the archive.", schema: {type: string}}
        - *lineage
      responses: *archived
  /v1/admin/backup/report:
    post:
      operationId: reportBackup
      tags: *operators
      summary: Say how far a stored backup reaches, or that it has a gap, for the metrics.
      parameters: [*lineage]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [kind, time]
              properties:
                kind: {type: string, enum: [whole, continuous, gap]}
                time: {type: string, format: date-time}
      responses: *done
  /v1/admin/restore:
    post:
      operationId: restoreBatch
      tags: *operators
      summary: Load one batch of a backup into the cluster that was founded for it.
      parameters:
        - {name: Restore-Floor, in: header, description: "What the run's beginning answered. The batch gets 412 once another run has begun.", schema: {type: integer}}
      requestBody: *archive
      responses:
        "200": {description: What became of the shards., content: {application/json: {schema: {type: object}}}}
        default: *refusal
  /v1/admin/restore/begin:
    post:
      operationId: beginRestore
      tags: *operators
      summary: Begin a run of a restore, so that its versions are above those of every earlier cluster.
      parameters:
        - {name: now, in: query, required: true, description: "The time, in milliseconds since 1970.", schema: {type: integer}}
        - {name: moment, in: query, description: "The position to restore. It gets 412 if a later one has been loaded in part.", schema: {type: integer}}
        - {name: run, in: query, description: "A random name. The request can be repeated under it, and gets the same floor.", schema: {type: string}}
        - {name: trust-clock, in: query, description: Take that time even if the node's clock or the backup's date disagrees., schema: {type: boolean}}
      requestBody: *archive
      responses:
        "200": {description: The floor., content: {application/json: {schema: {type: object}}}}
        default: *refusal
  /v1/admin/restore/sums:
    post:
      operationId: readRestoreBack
      tags: *operators
      summary: Get a fingerprint of each shard that a restore has loaded.
      requestBody: *archive
      responses: *archived
  /v1/admin/restore/open:
    post:
      operationId: endRestore
      tags: *operators
      summary: Say that the backup is loaded, so that agents are served.
      parameters:
        - {name: floor, in: query, required: true, description: What the run's beginning answered., schema: {type: integer}}
        - {name: settings, in: query, description: First take the settings in the backup's header., schema: {type: boolean}}
      responses: *done
  /v1/admin/quarantine:
    delete:
      operationId: liftQuarantine
      tags: *operators
      summary: Say that no agent from before a restore is left, so that new sessions need no reset.
      responses: *done
  /v1/admin/settings:
    patch:
      operationId: changeSettings
      tags: *operators
      summary: Change settings that hold for the whole cluster, such as read-scope.
      parameters:
        - {name: agents-have-stopped, in: query, schema: {type: boolean}, description: "Your word that no agent is running whose session would get another name. Without it, a change that can rename sessions gets 412."}
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses:
        "200": {description: The settings before and after., content: {application/json: {schema: {type: object}}}}
        default: *refusal
  /v1/admin/observed:
    get:
      operationId: showObserved
      tags: *operators
      summary: Show what would have been rejected, of the commits that were applied in observe mode.
      responses:
        "200": {description: The counts., content: {application/json: {schema: {type: object}}}}
        default: *refusal
  /v1/admin/found:
    post:
      operationId: foundCluster
      tags: *operators
      summary: Found a new cluster on the nodes that are running. It answers 503 while some are missing.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                replicas: {type: integer, minimum: 1}
                settings: {type: object, additionalProperties: {type: string}}
                backup: {type: object, description: "The header of a backup, as readgate cluster found --for-restore sends it."}
      responses:
        "200":
          description: The cluster exists. `now` is false if it did before, and nothing was changed.
          content: {application/json: {schema: {type: object, properties: {now: {type: boolean}}}}}
        default: *refusal
  /v1/admin/vouch:
    post:
      operationId: vouchForDisk
      tags: *operators
      summary: Give your word that a restarted node's disk is no older copy. If it is one, commits can be lost.
      parameters:
        - {name: node, in: query, required: true, schema: {type: integer, minimum: 0}}
        - {name: give_up, in: query, schema: {type: boolean}, description: "Also stop waiting for a longer log, and lose any commit that only it has."}
      responses:
        "200":
          description: The word may lose reads and commits, so the cluster goes on in quarantine.
          content: {application/json: {schema: {type: object, properties: {quarantine: {type: boolean}}}}}
        "204": {description: "The voters that have kept running have every commit."}
        default: *refusal
  /metrics:
    get:
      operationId: showMetrics
      tags: *operators
      summary: Get the node's metrics.
      responses:
        "200": {description: Prometheus's text format., content: {text/plain: {}}}
        default: *refusal
  /healthz:
    get:
      operationId: checkAlive
      tags: *operators
      summary: Check that the node is alive.
      security: []
      responses: &healthy
        "200": {description: It is., content: {text/plain: {}}}
        default: *refusal
  /readyz:
    get:
      operationId: checkReady
      tags: *operators
      summary: Check that the node can serve and has caught up. Before you take the next one down, ask its /stopz.
      security: []
      responses: *healthy
  /routez:
    get:
      operationId: checkRoutable
      tags: *operators
      summary: Check that a load balancer should send agents to the node. It can serve, perhaps while it copies partitions, and is not being kept free for the sequencer's work.
      security: []
      responses: *healthy
  /servez:
    get:
      operationId: checkServing
      tags: *operators
      summary: Check that a pod is ready. The node has caught up since it started, can serve now, and is not holding up a rollout.
      security: []
      responses: *healthy
  /stopz:
    get:
      operationId: checkStoppable
      tags: *operators
      summary: Check that the node may be taken down. The sequencer, each partition and each group have a majority without it.
      security: []
      responses: *healthy
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    basic: {type: http, scheme: basic, description: "The user name, if not empty, is the session. The password is the token."}
  parameters:
    name:
      name: name
      in: path
      required: true
      description: 1 to 512 bytes of UTF-8, with / between folders and no empty, . or .. part.
      schema: {type: string}
    session:
      name: Agent-Session
      in: header
      description: >-
        The session. Required, unless something else names it: the base URL, the Basic user name, the token, the user name in a proxy's URL,
        or the header, cookie, query parameter, address or client certificate that the operator has chosen.
      schema: {type: string, maxLength: 512}
    shardInQuery: {name: name, in: query, required: true, description: The shard., schema: {type: string}}
    ifVersion:
      name: if-version
      in: query
      description: The version that the shard must still have, or 0 if it must not exist.
      schema: {$ref: "#/components/schemas/Position"}
    key:
      name: Idempotency-Key
      in: header
      description: The same key with the same request gets the first outcome again. A revised commit needs a new key.
      schema: {type: string, minLength: 1}
    prefer:
      name: Prefer
      in: header
      description: With diffs, or diffs=BYTES, a stale_read shows what has changed and has a receipt. Ask only if the next commit will echo that.
      schema: {type: string, example: diffs}
    receipt:
      name: Rejection-Receipt
      in: header
      description: The receipt of a rejection that showed changes, once the plan has been revised for them.
      schema: {type: string}
  headers:
    Shard-Version:
      required: true
      description: The position of the commit that last wrote or deleted the shard; 0 if it never existed.
      schema: {$ref: "#/components/schemas/Position"}
    Idempotent-Replayed:
      description: Present if the outcome is that of an earlier request with the same key.
      schema: {type: boolean, enum: [true]}
  responses:
    Accepted:
      description: The commit is accepted and durable.
      headers:
        Shard-Version: {$ref: "#/components/headers/Shard-Version"}
        Idempotent-Replayed: {$ref: "#/components/headers/Idempotent-Replayed"}
        Readgate-Observed:
          description: Present in observe mode. How the commit would otherwise have ended.
          schema: &wouldBe {type: string, enum: [accepted, stale_read, unread_target, session_pruned]}
      content:
        application/json:
          schema:
            type: object
            required: [position]
            additionalProperties: false
            properties:
              position: {$ref: "#/components/schemas/Position"}
              merged: {type: array, items: {type: string}, description: "The declared shards whose PUTs were merged, so that they have others' changes too."}
              observed:
                type: object
                description: Present in observe mode, in which a commit is applied whatever its reads were.
                required: [would_be]
                properties:
                  would_be: *wouldBe
                  stale: {type: array, items: {type: object}, description: "The first 20 stale reads, as in a rejection."}
                  shards: {type: array, items: {type: string}, description: The shards that were written unread.}
    Rejected:
      description: The commit is rejected as stale_read, unread_target or not_your_turn, which ask for a new read. Or it gets out_of_bounds or nothing_to_take, each of which is a read.
      headers:
        Idempotent-Replayed: {$ref: "#/components/headers/Idempotent-Replayed"}
      content: *problem
    Unprovable:
      description: The session's reads (session_pruned) or the key's outcome (key_expired) are not known in full. Nothing was applied. Stop, and start again with empty memory.
      content: *problem
    ProxyRefusal:
      description: The request used the node as its HTTP proxy, and had no token or no session. Give the session and the token in Proxy-Authorization, as Basic credentials.
      headers:
        Proxy-Authenticate: {required: true, schema: {type: string}}
      content: *problem
    Refusal:
      description: Nothing was applied, except perhaps after a 503. After 429 or 503, send the same request with the same key.
      headers:
        Retry-After: {description: Whole seconds., schema: {type: integer}}
      content: *problem
  schemas:
    Position: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
    Write:
      type: object
      description: A shard, and exactly one of content, append, insert, edits, add, patch, copy and delete.
      required: [shard]
      additionalProperties: false
      properties:
        shard: {type: string}
        version: {type: integer, minimum: 0, description: "The version that the write rests on, or 0 if the shard does not exist. Any other gets stale_read."}
        content: {type: string, description: The whole new content.}
        encoding: {type: string, enum: [base64], description: Given if the content is bytes in base64.}
        append: {type: string, description: Text to add at the end.}
        edits:
          type: array
          minItems: 1
          maxItems: 1000
          items:
            type: object
            required: [old, new]
            additionalProperties: false
            properties:
              old: {type: string, minLength: 1, description: A passage that occurs exactly once.}
              new: {type: string}
        add: {$ref: "#/components/schemas/Add"}
        insert: {type: string, description: Lines to add after the line of that number.}
        line: {type: integer, minimum: 0, description: 'For an insert: counted from 1, or 0 for the start.'}
        patch: {description: A JSON Merge Patch if it is an object or a JSON Patch if it is an array.}
        copy: {type: string, description: A shard that the session has fetched. This one gets its content and type.}
        delete: {type: boolean}
        content_type: {type: string, description: Left out to keep the shard's own.}
    Add:
      type: object
      description: Adds to the integer at a JSON pointer, unless the sum would break a bound. It needs an Idempotency-Key.
      required: [pointer, amount]
      additionalProperties: false
      properties:
        pointer: {type: string, description: Through object keys only.}
        amount: {type: integer, format: int64}
        min: {type: integer, format: int64}
        max: {type: integer, format: int64}
    Read:
      type: object
      required: [version]
      additionalProperties: false
      properties:
        shard: {type: string}
        prefix: &prefix {type: string, description: "In place of shard for a listing, a search or a feed."}
        search: &search {type: object, description: "The arguments of a search, but for its prefix."}
        feed: &feed {type: boolean, description: A page of /v1/changes for the prefix reached the present. Any other session's write beneath it makes that stale.}
        part: {$ref: "#/components/schemas/Part"}
        version: {$ref: "#/components/schemas/Position"}
        carried: &carried {type: boolean, description: The read was made before the session's last accepted commit.}
        stale: {type: boolean}
        current: {$ref: "#/components/schemas/Position"}
        by: {type: string, description: The session that made the current version.}
    Stale:
      type: object
      required: [read, current]
      additionalProperties: false
      properties:
        shard: {type: string}
        prefix: *prefix
        search: *search
        feed: *feed
        part: {$ref: "#/components/schemas/Part"}
        read: {$ref: "#/components/schemas/Position"}
        current: {$ref: "#/components/schemas/Position"}
        by: {type: string, description: The session that moved it.}
        carried: *carried
        diff: {type: string, description: A path on the same host. Fetching it shows the change and counts as a GET of the shard.}
        link: {type: string, description: "In place of diff for a part, a search or a feed. Fetching it reads that again."}
    Change:
      type: object
      description: The current state of something stale, with exactly one of diff, content and absent. It counts as a read, like a HEAD.
      required: [shard, version]
      additionalProperties: false
      properties:
        shard: {type: string}
        part: {$ref: "#/components/schemas/Part"}
        version: {$ref: "#/components/schemas/Position"}
        diff: {type: string, description: A unified diff from the version that was read.}
        content: {type: string, description: "All of the shard, or of the part."}
        absent: {type: boolean}
    Match:
      type: object
      description: A shard that may be read in parts has no version here, and its lines no numbers.
      required: [shard]
      additionalProperties: false
      properties:
        shard: {type: string}
        version: {$ref: "#/components/schemas/Position"}
        more: {type: boolean, description: Further lines match.}
        lines:
          type: array
          items:
            type: object
            required: [text]
            additionalProperties: false
            properties:
              number: {type: integer}
              text: {type: string}
              context: {type: boolean, description: It is only near a match.}
              cut: {type: boolean, description: The text is only some of the line.}
    Part:
      type: object
      description: The question, if only a part of the shard was read.
      minProperties: 1
      maxProperties: 1
      additionalProperties: false
      properties:
        outline: {type: boolean}
        section: {type: string}
        pointer: {type: string}
        lines: {type: string}
        line: {type: string}
        add: {$ref: "#/components/schemas/Add"}
    Problem:
      type: object
      required: [title, status, code, detail]
      additionalProperties: false
      properties:
        title: {type: string}
        status: {type: integer}
        code:
          type: string
          enum: [stale_read, unread_target, not_your_turn, session_pruned, key_expired, changes_gone, key_reused, precondition_failed,
            edit_mismatch, version_needed, ambiguous_write, too_large, version_gone, cancelled, overloaded, unavailable, no_session, ambiguous_session, http_proxy, bad_name,
            bad_request, unauthorized, forbidden, not_found, no_route, method_not_allowed, too_slow,
            unsupported_encoding, unsupported_type, headers_too_large, ambiguous_part, wrong_format, out_of_bounds, nothing_to_take, name_in_use, not_read, internal_error, over_quota]
        detail: {type: string, description: What to do next.}
        stale: {type: array, items: {$ref: "#/components/schemas/Stale"}}
        shards: *names
        not_merged: {type: string, description: Why the PUT of a declared shard could not be merged.}
        hidden: {type: integer, description: How many stale reads the token may not see.}
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}, description: One for each member of stale.}
        receipt: {type: string, description: A commit that echoes it needs no fetch of what changes shows.}
        reasons: {type: array, items: {type: object}, description: "Why /readyz or /routez has failed, as in /v1/cluster."}
    Grant:
      type: object
      required: [holder]
      properties:
        holder: {type: string, description: Tokens with one holder share its sessions.}
        read: {type: array, items: {type: string}, description: Folders ending in a slash; the empty one holds every shard.}
        write: {type: array, items: {type: string}, description: Folders that it may read and write.}
        session: {type: string, description: The one session that the token is for.}
        scope: {type: string, enum: [session, commit]}
        patience: {type: string, description: "How long its clients wait for an answer, from 4s to 24h. Holds for a turn grow with it."}
        observe: {type: boolean, description: Its commits are applied though they would be rejected for their reads.}
        reset: {type: boolean}
        metrics: {type: boolean}
        expires: {type: string, format: date-time}
        admin: {type: boolean}
        trust:
          type: object
          description: Gives these rights to the JWTs of an issuer, in place of a secret.
          required: [issuer, audience, claims]
          properties:
            issuer: {type: string}
            audience: {type: string}
            claims: {type: object, additionalProperties: {type: string}, description: All must match. A value that ends in * matches by its beginning.}
            ca: {type: string, description: "The authorities of the issuer's certificate, in PEM."}
    Token:
      allOf:
        - $ref: "#/components/schemas/Grant"
        - type: object
          required: [id, issued]
          properties:
            id: {type: string}
            issued: {type: string, format: date-time}
            suspended: {type: boolean}
            epoch: {type: integer, description: "Its holder's, unless that is 0."}
