openapi: 3.1.0
info:
  title: Piton
  version: '1'
  description: The HTTP API that every node serves. Paths under /v1/rpc/ are internal to the SDK.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security:
  - token: []
paths:
  /v1/main:
    get:
      operationId: readMain
      summary: Main's tip, linearizably.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Main'}
          headers:
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
            Piton-Sequence: {$ref: '#/components/headers/Piton-Sequence'}
        default: {$ref: '#/components/responses/Error'}
  /v1/file:
    get:
      operationId: readFile
      summary: A file's bytes. The ETag is the blob id.
      parameters:
        - {$ref: '#/components/parameters/rev'}
        - {$ref: '#/components/parameters/path'}
      responses:
        '200':
          description: Success.
          content:
            application/octet-stream: {}
          headers:
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
            Piton-Sequence: {$ref: '#/components/headers/Piton-Sequence'}
        '206': {$ref: '#/components/responses/Range'}
        '304': {$ref: '#/components/responses/NotModified'}
        default: {$ref: '#/components/responses/Error'}
  /v1/archive:
    get:
      operationId: readArchive
      summary: A tar stream of paths, named from the repository root.
      description: >-
        Needs HTTP/1.1 or later, as does a patch. Accept-Encoding selects zstd, gzip or identity, and one that
        excludes all three gets a 406.
      parameters:
        - {$ref: '#/components/parameters/rev'}
        - {$ref: '#/components/parameters/paths'}
        - {$ref: '#/components/parameters/glob'}
      responses:
        '200':
          description: Success.
          content:
            application/x-tar: {}
          headers:
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
            Piton-Sequence: {$ref: '#/components/headers/Piton-Sequence'}
        default: {$ref: '#/components/responses/Error'}
  /v1/blame:
    get:
      operationId: blameFile
      summary: The changeset that last modified each line.
      parameters:
        - {$ref: '#/components/parameters/rev'}
        - {$ref: '#/components/parameters/path'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Blame'}
          headers:
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
            Piton-Sequence: {$ref: '#/components/headers/Piton-Sequence'}
        default: {$ref: '#/components/responses/Error'}
  /v1/list:
    get:
      operationId: listFiles
      summary: A directory's entries. A file lists as itself.
      parameters:
        - {$ref: '#/components/parameters/rev'}
        - name: path
          in: query
          description: By default the root.
          schema: {type: string}
        - name: recursive
          in: query
          description: List every file beneath the path, and no directories. Implied by glob, exclude and pathspec.
          schema: {type: boolean}
        - {$ref: '#/components/parameters/glob'}
        - {$ref: '#/components/parameters/exclude'}
        - {$ref: '#/components/parameters/pathspec'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/cursor'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Listing'}
          headers:
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
            Piton-Sequence: {$ref: '#/components/headers/Piton-Sequence'}
        default: {$ref: '#/components/responses/Error'}
  /v1/show:
    get:
      operationId: showChangeset
      summary: A changeset and the files that it touched.
      parameters:
        - {$ref: '#/components/parameters/rev'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/cursor'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Changeset'}
          headers:
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
            Piton-Sequence: {$ref: '#/components/headers/Piton-Sequence'}
        default: {$ref: '#/components/responses/Error'}
  /v1/log:
    get:
      operationId: readLog
      summary: The changesets that touched paths, newest first.
      parameters:
        - {$ref: '#/components/parameters/rev'}
        - {$ref: '#/components/parameters/paths'}
        - name: follow
          in: query
          description: Continues at the recorded source of a renamed or copied file. Needs exactly one path.
          schema: {type: boolean, default: false}
        - name: files
          in: query
          description: Lists each changeset's files among the paths.
          schema: {type: boolean, default: false}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/cursor'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Log'}
          headers:
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
            Piton-Sequence: {$ref: '#/components/headers/Piton-Sequence'}
        default: {$ref: '#/components/responses/Error'}
  /v1/diff:
    get:
      operationId: diffFiles
      summary: The files that differ between two revisions, or a patch for git apply.
      parameters:
        - name: from
          in: query
          required: true
          description: main, a changeset id, a sequence number, git:COMMIT, tag:NAME or branch:NAME.
          schema: {type: string}
        - name: to
          in: query
          description: main, a changeset id, a sequence number, git:COMMIT, tag:NAME or branch:NAME.
          schema: {type: string, default: main}
        - {$ref: '#/components/parameters/paths'}
        - name: format
          in: query
          description: A patch is not paged.
          schema:
            type: string
            enum: [json, patch]
            default: json
        - name: context
          in: query
          description: The unchanged lines around each edit of a patch; by default 3.
          schema: {type: integer, minimum: 0}
        - name: renames
          in: query
          description: Shows a deleted file and a similar added file as a rename.
          schema: {type: boolean, default: false}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/cursor'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Diff'}
            text/plain: {}
          headers:
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
            Piton-Sequence: {$ref: '#/components/headers/Piton-Sequence'}
        default: {$ref: '#/components/responses/Error'}
  /v1/grep:
    get:
      operationId: grepFiles
      summary: The lines of text files that match a pattern.
      parameters:
        - {$ref: '#/components/parameters/rev'}
        - {$ref: '#/components/parameters/paths'}
        - {$ref: '#/components/parameters/glob'}
        - {$ref: '#/components/parameters/exclude'}
        - {$ref: '#/components/parameters/pathspec'}
        - name: first_match
          in: query
          description: Only the first matching line of each file.
          schema: {type: boolean}
        - name: pattern
          in: query
          required: true
          description: RE2 syntax.
          schema: {type: string}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/cursor'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Matches'}
          headers:
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
            Piton-Sequence: {$ref: '#/components/headers/Piton-Sequence'}
        default: {$ref: '#/components/responses/Error'}
  /v1/watch:
    get:
      operationId: watchChangesets
      summary: Server-sent events in order, whose id is the sequence and whose data is a LogEntry.
      description: >-
        The first message and each heartbeat have an id and no data. The id of a sequence that a restore has reused
        also names the history.
      parameters:
        - name: after
          in: query
          description: >-
            An event's id, or a revision on main; by default main. A Last-Event-ID header overrides it. A sequence that a
            restore has reused is a 400, unless the request has Piton-Epoch.
          schema: {type: string}
        - {$ref: '#/components/parameters/paths'}
      responses:
        '200':
          description: Success.
          content:
            text/event-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/blobs/{id}:
    get:
      operationId: readBlob
      summary: A blob's bytes.
      parameters:
        - {$ref: '#/components/parameters/id'}
      responses:
        '200':
          description: Success.
          content:
            application/octet-stream: {}
        '206': {$ref: '#/components/responses/Range'}
        '304': {$ref: '#/components/responses/NotModified'}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: uploadBlob
      summary: Uploads content durably.
      parameters:
        - {$ref: '#/components/parameters/id'}
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Upload'}
        default: {$ref: '#/components/responses/Error'}
  /v1/trees/{id}:
    get:
      operationId: readTree
      summary: A tree's encoded bytes.
      parameters:
        - {$ref: '#/components/parameters/id'}
      responses:
        '200':
          description: Success.
          content:
            application/octet-stream: {}
        '206': {$ref: '#/components/responses/Range'}
        '304': {$ref: '#/components/responses/NotModified'}
        default: {$ref: '#/components/responses/Error'}
  /v1/changesets/{id}:
    get:
      operationId: readChangeset
      summary: A changeset's encoded bytes.
      parameters:
        - {$ref: '#/components/parameters/id'}
      responses:
        '200':
          description: Success.
          content:
            application/octet-stream: {}
        '206': {$ref: '#/components/responses/Range'}
        '304': {$ref: '#/components/responses/NotModified'}
        default: {$ref: '#/components/responses/Error'}
  /v1/fetch:
    post:
      operationId: fetchObjects
      summary: Objects by id, or by tree and paths, in the SDK's binary protocol.
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        '200':
          description: Success.
          content:
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/land:
    post:
      operationId: landChange
      summary: Appends a change, or a stack of drafts, to main.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - {$ref: '#/components/schemas/Change'}
                - {$ref: '#/components/schemas/DraftLand'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Landed'}
          headers:
            Piton-Replayed:
              description: Present if the response repeats the result of an earlier request with the same key.
              schema: {type: string, enum: ['true']}
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
            Piton-Sequence: {$ref: '#/components/headers/Piton-Sequence'}
        default: {$ref: '#/components/responses/Error'}
  /v1/drafts/watch:
    get:
      operationId: watchDrafts
      summary: Server-sent events in order, one for each new draft and change of state, whose data is a DraftEntry.
      description: Ids ascend, with gaps. A heartbeat has an id and no data.
      parameters:
        - name: after
          in: query
          description: An event id, or 0 for the start; by default the latest. A Last-Event-ID header overrides it.
          schema: {type: integer, minimum: 0}
        - {$ref: '#/components/parameters/paths'}
      responses:
        '200':
          description: Success.
          content:
            text/event-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/drafts/paths:
    get:
      operationId: listDraftPaths
      summary: The files that a draft and the drafts below it touch.
      parameters:
        - name: draft
          in: query
          required: true
          schema: {$ref: '#/components/schemas/Id'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/cursor'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/DraftPaths'}
          headers:
            Piton-Changeset: {$ref: '#/components/headers/Piton-Changeset'}
        default: {$ref: '#/components/responses/Error'}
  /v1/drafts/abandon:
    post:
      operationId: abandonDraft
      summary: Keeps a draft, and every stack that holds it, from landing. Only its subject or an admin may.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [draft]
              properties:
                draft: {$ref: '#/components/schemas/Id'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Draft'}
        default: {$ref: '#/components/responses/Error'}
  /v1/drafts:
    get:
      operationId: listDrafts
      summary: The drafts that satisfy every condition, newest first.
      parameters:
        - name: state
          in: query
          description: By default open.
          schema: {$ref: '#/components/schemas/DraftState'}
        - name: subject
          in: query
          schema: {type: string}
        - name: change
          in: query
          schema: {type: string}
        - {$ref: '#/components/parameters/paths'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/cursor'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/DraftList'}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: createDraft
      summary: Stores a change off main. Its base may be a draft.
      parameters:
        - {$ref: '#/components/parameters/draftKey'}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Change'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Draft'}
        default: {$ref: '#/components/responses/Error'}
  /v1/rebase:
    post:
      operationId: rebaseDraft
      summary: Reapplies a stack of drafts, merging text.
      parameters:
        - {$ref: '#/components/parameters/draftKey'}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Rebase'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Draft'}
        default: {$ref: '#/components/responses/Error'}
  /v1/revert:
    post:
      operationId: revertChangeset
      summary: Creates a draft that undoes a changeset.
      parameters:
        - {$ref: '#/components/parameters/draftKey'}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Revert'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Draft'}
        default: {$ref: '#/components/responses/Error'}
  /v1/cherry-pick:
    post:
      operationId: cherryPickChangeset
      summary: Creates a draft with the edits of a changeset on another revision.
      parameters:
        - {$ref: '#/components/parameters/draftKey'}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/CherryPick'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Draft'}
        default: {$ref: '#/components/responses/Error'}
  /v1/refs:
    get:
      operationId: listRefs
      summary: The release branches and then the tags, by name.
      parameters:
        - name: kind
          in: query
          schema: {$ref: '#/components/schemas/RefKind'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/cursor'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/RefList'}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: createRef
      summary: Creates a tag or a release branch. Needs a token that may land everywhere.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/RefCreation'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Ref'}
        default: {$ref: '#/components/responses/Error'}
  /v1/backup:
    post:
      operationId: streamBackup
      summary: A checkpoint of one store, in the format of docs/formats.md. Needs the admin scope.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [known_files]
              properties:
                known_files:
                  description: The SHA-256 values of the files whose content the caller has.
                  type: array
                  items: {$ref: '#/components/schemas/Id'}
      responses:
        '200':
          description: Success.
          content:
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/verify:
    post:
      operationId: verifyStore
      summary: >-
        Checks every object and index of the store `name`, or of any one. Needs the admin scope. Each line of the
        response has `store` and `check_count`; the last has `summary` and `problems`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                name: {type: string}
                routine: {type: boolean, description: Skips the content of the packs.}
      responses:
        '200':
          description: Success, whether or not the store is damaged.
          content:
            application/x-ndjson: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/compact:
    post:
      operationId: compactStore
      summary: >-
        Seals the history of the store `name`, or of any one, and frees the space. Needs the admin scope. Each line of
        the response has `store`, `sealed_sequence`, `pack_bytes`, `evicted_bytes` and `is_done`; the last may have an `error`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                name: {type: string}
                sequence: {type: integer, description: The last changeset to seal; by default the tip.}
      responses:
        '200':
          description: The compaction has started.
          content:
            application/x-ndjson: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/stores/init:
    post:
      operationId: initializeStore
      summary: A step of `piton cluster init`, which alone should call it. Only on a store. Needs the admin scope.
      description: Lets an empty store vote, and makes a leader commit the history's id.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [check_only]
              properties:
                check_only: {type: boolean, description: Only reports whether the store would refuse.}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: '#/components/responses/Error'}
  /v1/stores/list:
    post:
      operationId: listStores
      summary: The voters and the leader. Needs the admin scope.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/MembershipRequest'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Membership'}
        default: {$ref: '#/components/responses/Error'}
  /v1/stores/add:
    post:
      operationId: addStore
      summary: Makes the configured store `name` a voter. Needs the admin scope.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/MembershipRequest'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Membership'}
        default: {$ref: '#/components/responses/Error'}
  /v1/stores/remove:
    post:
      operationId: removeStore
      summary: Removes the follower `name`, if a majority of the other voters is healthy. Needs the admin scope.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/MembershipRequest'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Membership'}
        default: {$ref: '#/components/responses/Error'}
  /v1/stores/handover:
    post:
      operationId: handOverLeadership
      summary: Makes `name`, or an up-to-date follower, the leader. Needs the admin scope.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/MembershipRequest'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Membership'}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    get:
      operationId: readStatus
      summary: The node's state.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Status'}
        default: {$ref: '#/components/responses/Error'}
  /v1/openapi.yaml:
    get:
      operationId: readOpenApi
      summary: This file.
      responses:
        '200':
          description: Success.
          content:
            application/yaml: {}
        default: {$ref: '#/components/responses/Error'}
  /metrics:
    get:
      operationId: readMetrics
      summary: Prometheus metrics.
      responses:
        '200':
          description: Success.
          content:
            text/plain: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/token:
    post:
      operationId: exchangeToken
      summary: Exchanges an OIDC token that a trust rule accepts for a token, as in RFC 8693. A refused one gets a 401.
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [grant_type, subject_token_type, subject_token]
              properties:
                grant_type: {type: string, enum: ['urn:ietf:params:oauth:grant-type:token-exchange']}
                subject_token_type: {type: string, description: 'Such as urn:ietf:params:oauth:token-type:jwt.'}
                subject_token: {type: string}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [access_token, issued_token_type, token_type, expires_in, scope]
                properties:
                  access_token: {type: string}
                  issued_token_type: {type: string}
                  token_type: {type: string, enum: [Bearer]}
                  expires_in: {type: integer}
                  scope: {type: string, description: 'read, then any of draft, land and host.'}
        default: {$ref: '#/components/responses/Error'}
      security: []
  /healthz:
    get:
      operationId: checkHealth
      summary: 200 if the node is ready, otherwise 503.
      responses:
        '200':
          description: Success. A cache that reaches none of its upstream nodes adds the header Piton-Isolated.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Health'}
        default: {$ref: '#/components/responses/Error'}
      security: []
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    id:
      name: id
      in: path
      required: true
      description: The SHA-256 of the bytes.
      schema: {$ref: '#/components/schemas/Id'}
    draftKey:
      name: Piton-Draft-Key
      in: header
      description: Requests of one subject with the same key and the same change create one draft.
      schema: {type: string, pattern: '^[!-~]{1,256}$'}
    rev:
      name: rev
      in: query
      description: main, a changeset id, a sequence number, git:COMMIT, tag:NAME or branch:NAME.
      schema: {type: string, default: main}
    path:
      name: path
      in: query
      required: true
      description: One file, from the repository root.
      schema: {type: string}
    paths:
      name: path
      in: query
      description: Files or directories; by default the whole repository.
      schema:
        type: array
        items: {type: string}
    glob:
      name: glob
      in: query
      description: Git's :(glob) pathspecs, from the root. A listing or search keeps only their files; an archive adds them.
      schema:
        type: array
        items: {type: string}
    exclude:
      name: exclude
      in: query
      description: Files or directories to skip.
      schema:
        type: array
        items: {type: string}
    pathspec:
      name: pathspec
      in: query
      description: Git's pathspecs, which add to the paths or exclude files.
      schema:
        type: array
        items: {type: string}
    limit:
      name: limit
      in: query
      description: The greatest number of items. A page never has more than 10,000.
      schema: {type: integer, minimum: 1}
    cursor:
      name: cursor
      in: query
      description: The value of next in the previous page.
      schema: {type: string}
  headers:
    Piton-Changeset:
      description: The changeset of the response.
      required: true
      schema: {$ref: '#/components/schemas/Id'}
    Piton-Sequence:
      description: Its position on main; absent for a draft and on a branch.
      schema: {type: integer}
  responses:
    Range:
      description: The bytes that the Range header selects.
      content:
        application/octet-stream: {}
    NotModified: {description: If-None-Match names the ETag.}
    Error:
      description: 400, 401, 403, 404, 409, 410, 413, 416, 429 or 503.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
  schemas:
    Id: {type: string, description: A SHA-256 value., pattern: '^[0-9a-f]{64}$'}
    StoreName:
      type: object
      properties:
        name: {type: [string, 'null']}
    MembershipRequest:
      type: object
      properties:
        name: {type: [string, 'null']}
        expected_version:
          type: [string, 'null']
          description: A `version` of the membership. If it is outdated, the request changes nothing, and fails unless the requested state holds.
        allow_region_majority:
          type: [boolean, 'null']
          description: Permits an addition or a removal that gives one region a majority of the voters.
    Membership:
      type: object
      required: [leader, voters]
      properties:
        leader: {type: string}
        voters: {type: array, items: {type: string}}
        version: {type: [string, 'null'], description: Changes with each operation and each election.}
        layout: {type: [string, 'null'], description: 'The failures that the voters survive, in words.'}
    OptionalId:
      type: [string, 'null']
      pattern: ^[0-9a-f]{64}$
    Sequence:
      type: [integer, 'null']
      description: The position on main; null for a draft and on a branch.
    Cursor:
      type: [string, 'null']
      description: The cursor of the next page; null after the last.
    Time: {type: string, format: date-time}
    Main:
      type: object
      required: [changeset, sequence, root]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        sequence: {type: integer}
        root: {$ref: '#/components/schemas/Id'}
    Listing:
      type: object
      required: [changeset, sequence, entries, next]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        sequence: {$ref: '#/components/schemas/Sequence'}
        entries:
          type: array
          items:
            type: object
            required: [path, mode, id, size]
            properties:
              path: {type: string}
              mode:
                type: string
                enum: [file, executable, symlink, submodule, directory]
              id: {type: string, description: 'The blob id, the tree id, or a submodule''s Git commit.'}
              size: {type: integer, description: 'Bytes; for a directory, those of all files beneath it.'}
        next: {$ref: '#/components/schemas/Cursor'}
    Blame:
      type: object
      required: [changeset, sequence, ranges]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        sequence: {$ref: '#/components/schemas/Sequence'}
        ranges:
          type: array
          items:
            type: object
            required: [start_line, line_count, changeset, sequence, author, proposer, time]
            properties:
              start_line: {type: integer, description: From 1.}
              line_count: {type: integer}
              changeset: {$ref: '#/components/schemas/Id'}
              sequence: {$ref: '#/components/schemas/Sequence'}
              author: {type: string}
              proposer: {$ref: '#/components/schemas/Proposer'}
              time: {$ref: '#/components/schemas/Time'}
    Proposer:
      description: The authenticated subject that started the change. Null for a change from before 0.7.0 while no store is reachable.
      type: [string, 'null']
    Changeset:
      type: object
      required: [changeset, sequence, parent, root, author, subject, proposer, time, message, state, change, landed_as, git_commit, git_id, draft, require_unchanged, file_count, files, next]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        sequence: {$ref: '#/components/schemas/Sequence'}
        on_branch: {type: boolean, description: Whether it has landed on a release branch.}
        branch: {type: [string, 'null'], description: The branch on which it landed or for which it is a draft.}
        parent: {$ref: '#/components/schemas/OptionalId'}
        root: {$ref: '#/components/schemas/Id'}
        author: {type: string}
        subject: {type: string, description: The authenticated subject that created the changeset.}
        proposer: {$ref: '#/components/schemas/Proposer'}
        state:
          description: Of a listed draft, like change. Null for any other changeset, and while no store is reachable.
          type: [string, 'null']
          enum: [open, superseded, landed, abandoned, null]
        change: {type: [string, 'null']}
        landed_as: {$ref: '#/components/schemas/OptionalId'}
        editors: {type: array, description: The subjects beside the proposer that wrote some of its content., items: {type: string}}
        time: {$ref: '#/components/schemas/Time'}
        message: {type: string}
        git_commit:
          type: [string, 'null']
        git_id:
          type: [string, 'null']
          description: The commit id under which Git clients get it. Null for sequence 0, and if no store provides it within 3 s.
        draft: {$ref: '#/components/schemas/OptionalId'}
        require_unchanged:
          type: array
          items: {type: string}
        file_count: {type: integer, description: The files on all pages.}
        files:
          type: array
          items:
            type: object
            required: [path, mode, blob, delete, copy_from]
            properties:
              path: {type: string}
              mode:
                type: [string, 'null']
                enum: [file, executable, symlink, submodule, null]
              blob:
                type: [string, 'null']
              delete: {type: boolean}
              copy_from:
                type: [string, 'null']
        next: {$ref: '#/components/schemas/Cursor'}
    LogEntry:
      type: object
      required: [changeset, sequence, author, proposer, time, message]
      properties:
        proposer: {$ref: '#/components/schemas/Proposer'}
        changeset: {$ref: '#/components/schemas/Id'}
        sequence: {$ref: '#/components/schemas/Sequence'}
        author: {type: string}
        time: {$ref: '#/components/schemas/Time'}
        message: {type: string}
        on_branch: {type: boolean, description: Whether it has landed on a release branch.}
        files:
          type: array
          description: Only with files=true.
          items: {$ref: '#/components/schemas/DiffFile'}
        files_next:
          type: string
          description: Present if files is only a prefix. As the cursor of /v1/diff, with the same paths, it lists the rest.
    DiffFile:
      type: object
      required: [path, status]
      properties:
        path: {type: string}
        status:
          type: string
          enum: [added, modified, deleted, renamed]
        from: {type: string, description: The old path of a renamed file.}
    Log:
      type: object
      required: [changeset, sequence, changesets, next]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        sequence: {$ref: '#/components/schemas/Sequence'}
        changesets:
          type: array
          items: {$ref: '#/components/schemas/LogEntry'}
        next: {$ref: '#/components/schemas/Cursor'}
    Diff:
      type: object
      required: [changeset, sequence, from, files, next]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        sequence: {$ref: '#/components/schemas/Sequence'}
        from: {$ref: '#/components/schemas/Id'}
        files:
          type: array
          items: {$ref: '#/components/schemas/DiffFile'}
        next: {$ref: '#/components/schemas/Cursor'}
    Matches:
      type: object
      required: [changeset, sequence, matches, next]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        sequence: {$ref: '#/components/schemas/Sequence'}
        matches:
          type: array
          items:
            type: object
            required: [path, line, text, truncated]
            properties:
              path: {type: string}
              line: {type: integer}
              text: {type: string}
              truncated: {type: boolean, description: Whether text is only the beginning of the line.}
        next: {$ref: '#/components/schemas/Cursor'}
    Change:
      type: object
      required: [base, author, message, files]
      properties:
        base: {$ref: '#/components/schemas/Id'}
        idempotency_key: {type: string, description: 'Required by a land, ignored by a draft.'}
        branch: {type: string, description: 'The release branch to land on, or for which the draft is.'}
        author: {type: string}
        message: {type: string}
        files:
          type: array
          items: {$ref: '#/components/schemas/FileEdit'}
        require_unchanged:
          type: array
          description: Paths that count as the change's own under the conflict rule.
          items: {type: string}
    FileEdit:
      type: object
      description: Has exactly one of content, content_base64, blob and delete.
      required: [path]
      properties:
        path: {type: string}
        content: {type: string}
        content_base64: {type: string, contentEncoding: base64}
        blob: {type: string, description: 'The id of an uploaded blob, or a submodule''s Git commit.'}
        delete: {type: boolean}
        mode:
          type: string
          description: By default the file's current mode, or file.
          enum: [file, executable, symlink, submodule]
        copy_from: {type: string, description: The file in the base from which the content derives.}
    DraftLand:
      type: object
      required: [draft, idempotency_key]
      properties:
        draft: {$ref: '#/components/schemas/Id'}
        idempotency_key: {type: string}
        require_unchanged:
          type: array
          description: Added to the drafts' own paths, and checked since the stack's base.
          items: {type: string}
        require_open:
          type: array
          description: Unless these drafts are open, the land is a 409.
          items: {$ref: '#/components/schemas/Id'}
        branch: {type: string, description: The release branch to land on. A draft for a branch needs it.}
        squash: {type: boolean, description: Lands the stack as one changeset. Needs message.}
        message: {type: string, description: Only with squash.}
    DraftState:
      type: string
      enum: [open, superseded, landed, abandoned]
    DraftEntry:
      type: object
      required: [changeset, change, parent, subject, author, time, message, state, landed_as]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        change: {type: string, description: An opaque id that a draft keeps through rebases.}
        parent: {$ref: '#/components/schemas/Id'}
        subject: {type: string}
        author: {type: string}
        time: {$ref: '#/components/schemas/Time'}
        message: {type: string}
        state: {$ref: '#/components/schemas/DraftState'}
        landed_as: {$ref: '#/components/schemas/OptionalId'}
    DraftList:
      type: object
      required: [drafts, after, next]
      properties:
        drafts:
          type: array
          items: {$ref: '#/components/schemas/DraftEntry'}
        after: {type: integer, description: A watch after this event id reports every change that the page may lack.}
        next: {type: [string, 'null']}
    DraftPaths:
      type: object
      required: [changeset, sequence, base, paths, next]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        sequence: {$ref: '#/components/schemas/Sequence'}
        base: {$ref: '#/components/schemas/Id'}
        paths:
          type: array
          items: {type: string}
        next: {type: [string, 'null']}
    Landed:
      type: object
      required: [changeset, sequence]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        sequence: {$ref: '#/components/schemas/Sequence'}
    Draft:
      type: object
      required: [changeset]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
    Rebase:
      type: object
      required: [draft]
      properties:
        draft: {$ref: '#/components/schemas/Id'}
        onto: {type: string, description: 'A revision; by default the branch of the draft, or main.'}
        as_author:
          type: boolean
          description: With true, the change's proposer restores a draft that was discarded or replaced. With false, the caller has only another subject's rights.
        resolutions:
          type: array
          description: One file for each conflicting path of each conflicting draft so far, without the markers of the merge. Needs the conflict's onto.
          items:
            $ref: '#/components/schemas/FileEdit'
            properties:
              draft:
                description: The draft from the conflict; by default the first that conflicts.
                $ref: '#/components/schemas/Id'
    Revert:
      type: object
      required: [changeset]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        onto: {type: string, description: A revision., default: main}
        author: {type: string, description: By default the token's subject.}
    CherryPick:
      type: object
      required: [changeset, onto]
      properties:
        changeset: {$ref: '#/components/schemas/Id'}
        onto: {type: string, description: 'A revision. With branch:NAME, the draft is for that branch.'}
        resolutions:
          type: array
          description: One file for each conflicting path. Needs the conflict's onto.
          items: {$ref: '#/components/schemas/FileEdit'}
    RefKind:
      type: string
      enum: [tag, branch]
    Ref:
      type: object
      required: [name, kind, changeset]
      properties:
        name: {type: string}
        kind: {$ref: '#/components/schemas/RefKind'}
        changeset: {$ref: '#/components/schemas/Id'}
    RefCreation:
      type: object
      required: [name, kind]
      properties:
        name: {type: string}
        kind: {$ref: '#/components/schemas/RefKind'}
        rev: {type: string, description: A revision that has landed., default: main}
    RefList:
      type: object
      required: [refs, next]
      properties:
        refs:
          type: array
          items: {$ref: '#/components/schemas/Ref'}
        next: {$ref: '#/components/schemas/Cursor'}
    Upload:
      type: object
      required: [blob, size, manifest]
      properties:
        blob: {$ref: '#/components/schemas/Id'}
        size: {type: integer}
        manifest: {$ref: '#/components/schemas/OptionalId'}
    Status:
      type: object
      required: [name, role, region, epoch, ready, leader, below_disk_reserve, sequence, upstream_requests, upstream_objects, raft]
      properties:
        name: {type: string}
        role:
          type: string
          enum: [store, central, region, host]
        region: {type: integer}
        epoch: {type: string}
        token_key_ids:
          type: array
          items: {type: string}
        listed_token_key_ids:
          type: array
          description: The keys in the node's file, revoked ones included.
          items: {type: string}
        revoked_token_key_ids:
          type: array
          items: {type: string}
        release: {type: string, description: "The node's release, such as 0.7.0."}
        cluster_version: {type: [integer, 'null'], description: 'On a store: the replicated version, which gates new features.'}
        policy_version: {type: integer, description: The version of the access policy that the node enforces.}
        joined_hosts:
          type: array
          description: 'On a region cache: the name, subject, state, sequence, release and age_millis of each recent report of a joined host.'
          items: {type: object}
        problems:
          type: array
          description: 'What an operator should act on, apart from the other fields.'
          items: {type: string}
        isolated: {type: boolean, description: Whether every upstream node of a cache is down or itself isolated.}
        configured_epoch: {type: string, description: The epoch in the node's configuration.}
        history: {type: [string, 'null'], description: The id of the history that the node holds.}
        ready: {type: boolean}
        leader: {type: boolean}
        below_disk_reserve: {type: boolean, description: Whether a store would reject writes as the leader.}
        sequence: {type: integer, description: The newest changeset that the node knows.}
        upstream_requests: {type: integer}
        upstream_objects: {type: integer}
        configured_stores: {type: [array, 'null'], items: {type: string}, description: The names in a store's raft.stores.}
        raft:
          type: [object, 'null']
          description: A store's view of the replicated log.
    Health:
      type: object
      required: [ready]
      properties:
        ready: {type: boolean}
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              type: string
              enum: [invalid_request, unauthenticated, forbidden, not_found, conflict, redacted, too_large, overloaded, unavailable]
            message: {type: string}
            reason: {type: string, description: 'A cause on which a client can act: shutting_down, no_policy, voter_not_current, stale_version or empty_rebase. More may follow.'}
            landed:
              type: string
              description: On every error of a land. After unknown, send the request again with the same key.
              enum: ['no', unknown]
            settled: {type: boolean, description: On the leader's rejection of a land. No other attempt of the request can land either.}
            paths:
              type: array
              description: Every conflicting path.
              items: {type: string}
            conflicts:
              type: array
              description: Details of a rebase or revert conflict.
              items:
                type: object
                required: [path, reason, base, ours, theirs, merged, mode]
                properties:
                  path: {type: string}
                  reason: {type: string}
                  base:
                    type: [string, 'null']
                  ours:
                    type: [string, 'null']
                  theirs:
                    type: [string, 'null']
                  merged:
                    description: The version to resolve. For text, the merge with conflict markers.
                    type: [string, 'null']
                  mode:
                    description: The mode of merged, which a resolution without a mode takes.
                    type: [string, 'null']
            onto:
              type: string
              description: The changeset onto which a rebase, a revert or a cherry-pick was tried; branch:NAME:ID if the request named a branch.
            draft:
              description: The draft of the stack that conflicts in a rebase, or the abandoned draft that a Piton-Draft-Key names.
              $ref: '#/components/schemas/Id'
            last_known: {$ref: '#/components/schemas/Id'}
