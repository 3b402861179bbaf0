openapi: 3.0.3
info:
  title: Trunkline admin API
  version: "1"
  description: >-
    Any relay answers for the whole cluster. A reply leaves out what is on the relays that it lists
    as unreached. Names in a path are percent-encoded. A name of "-" gives way to the query parameter
    meeting or participant, if that is given, since a path cannot hold ".", ".." or "/".
  license: {name: Apache-2.0}
servers: [{url: /api/v1}]
security: [{adminToken: []}]

paths:
  /status:
    get:
      operationId: getStatus
      summary: Relays, trunks and meetings in one reply
      responses:
        "200": {description: The cluster, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /relays:
    get:
      operationId: listRelays
      summary: Every relay of the cluster file, and its health
      responses:
        "200": {description: The relays, content: {application/json: {schema: {$ref: "#/components/schemas/Relays"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /trunks:
    get:
      operationId: listTrunks
      summary: Every trunk of the cluster file, with its load, loss and shed layers
      responses:
        "200": {description: The trunks, content: {application/json: {schema: {$ref: "#/components/schemas/Trunks"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /lines:
    get:
      operationId: listLines
      summary: The lines that viewers are known to share, such as offices'
      responses:
        "200": {description: The lines, content: {application/json: {schema: {$ref: "#/components/schemas/Lines"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /offices:
    get:
      operationId: listOffices
      summary: The offices of the cluster file, and their relays
      responses:
        "200": {description: The offices, content: {application/json: {schema: {$ref: "#/components/schemas/Offices"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /checks:
    get:
      operationId: listChecks
      summary: What people have found who tested their connection, by office, the worst first
      responses:
        "200": {description: The places, content: {application/json: {schema: {$ref: "#/components/schemas/Checks"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteChecks
      summary: Delete those results from every relay
      responses:
        "204": {description: Done}
        default: {$ref: "#/components/responses/Problem"}
  /load/{meeting}/tokens/{role}/{count}:
    post:
      operationId: issueLoadTokens
      summary: Two-hour tokens for a load test's meeting, whose name is "trunkline:load:" and the given one
      parameters:
        - {name: meeting, in: path, required: true, schema: {type: string, maxLength: 113}}
        - {name: role, in: path, required: true, schema: {type: string, enum: [speaker, audience]}}
        - {name: count, in: path, required: true, schema: {type: integer, minimum: 1, maximum: 50000}}
      responses:
        "200": {description: The tokens, content: {application/json: {schema: {$ref: "#/components/schemas/LoadTokens"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /people:
    get:
      operationId: rankEverybody
      summary: As a meeting's trouble, for all meetings together
      parameters:
        - {name: find, in: query, schema: {type: string, maxLength: 128}}
        - {name: except, in: query, description: A meeting to leave out, schema: {type: string, maxLength: 128}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 20}}
      responses:
        "200": {description: The ranking, content: {application/json: {schema: {$ref: "#/components/schemas/Ranking"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /organisers/{participant}/events:
    parameters: [{$ref: "#/components/parameters/participant"}]
    get:
      operationId: listEvents
      summary: An organiser's events, the newest first
      responses:
        "200":
          description: The events
          content:
            application/json:
              schema:
                type: object
                required: [events, sign_in]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Organised"}}
                  sign_in: {type: boolean, description: "The cluster has a provider, so an access list lets people in"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createEvent
      summary: Create an event for an organiser, under a new name. A repeat with the same sequence and title gives the same one
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Event"}}}}
      parameters: [{$ref: "#/components/parameters/sequence"}]
      responses:
        "200": {description: The event, content: {application/json: {schema: {$ref: "#/components/schemas/Organised"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /organisers/{participant}/events/{meeting}:
    parameters: [{$ref: "#/components/parameters/participant"}, {$ref: "#/components/parameters/meeting"}]
    put:
      operationId: giveEvent
      summary: Give an organiser a meeting, which may be another's too. Only an operator may
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: takeEvent
      summary: Take it off their list. All that the meeting has is kept
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings:
    get:
      operationId: listMeetings
      summary: The meetings that have a client or a source
      responses:
        "200": {description: The meetings, content: {application/json: {schema: {$ref: "#/components/schemas/Meetings"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getMeeting
      summary: A meeting's sources, and the tree that each flows along
      responses:
        "200": {description: The meeting, content: {application/json: {schema: {$ref: "#/components/schemas/Meeting"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: endMeeting
      summary: End a meeting, and void the tokens issued for it so far
      description: It acts at once, and replies after 5 s. Issue the next meeting's tokens only after that.
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/generation:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getGeneration
      summary: What a token may claim as meeting_generation, and the version for an ending
      responses:
        "200": {$ref: "#/components/responses/Generation"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/attendees:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: listAttendees
      summary: A page of a meeting's connections, in the byte order of their participants
      parameters:
        - {name: limit, in: query, description: How many participants, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: after, in: query, description: The "next" of the page before, schema: {type: string}}
        - {name: prefix, in: query, description: Only participants that start with this, schema: {type: string}}
        - {name: behind, in: query, description: "Only those on this office's relays, or at this line's address", schema: {type: string}}
      responses:
        "200": {description: The page, content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/report:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getReport
      summary: Attendance and quality of one occurrence of a meeting, for 30 days
      parameters: [{$ref: "#/components/parameters/at"}]
      responses:
        "200": {description: The report, content: {application/json: {schema: {$ref: "#/components/schemas/Report"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: eraseReport
      summary: Delete the records of all the meeting's visits
      responses:
        "204": {description: The deletion is saved. Relays out of reach follow when they are back.}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/report.html:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getReportPage
      summary: The report as one page with plots
      parameters: [{$ref: "#/components/parameters/at"}]
      responses:
        "200": {description: The report, content: {text/html: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/report.csv:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getReportRows
      summary: The report for a spreadsheet, with a row for each person
      parameters: [{$ref: "#/components/parameters/at"}]
      responses:
        "200": {description: The report, content: {text/csv: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/trouble:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: rankByTrouble
      summary: The regions, offices and people of a running meeting, the worst off first
      parameters:
        - {name: find, in: query, description: "Words of a name, id, region, relay or office, in any case. region:NAME and office:NAME match only that place", schema: {type: string, maxLength: 128}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 20}}
      responses:
        "200": {description: The ranking, content: {application/json: {schema: {$ref: "#/components/schemas/Ranking"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/attendees/{participant}:
    parameters: [{$ref: "#/components/parameters/meeting"}, {$ref: "#/components/parameters/participant"}]
    get:
      operationId: getAttendee
      summary: What a participant is sent, by which path, and why it is not as asked
      responses:
        "200": {description: The participant, content: {application/json: {schema: {$ref: "#/components/schemas/Participant"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeAttendee
      summary: Put a participant out of a meeting, and keep them out
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/attendees/{participant}/removed:
    parameters: [{$ref: "#/components/parameters/meeting"}, {$ref: "#/components/parameters/participant"}]
    get:
      operationId: getRemoved
      summary: Whether a participant is removed
      responses:
        "200": {$ref: "#/components/responses/Register"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/attendees/{participant}/role:
    parameters: [{$ref: "#/components/parameters/meeting"}, {$ref: "#/components/parameters/participant"}]
    get:
      operationId: getRole
      summary: The role that a ruling gives a participant, if any
      responses:
        "200": {$ref: "#/components/responses/Register"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/attendees/{participant}/readmit:
    parameters: [{$ref: "#/components/parameters/meeting"}, {$ref: "#/components/parameters/participant"}]
    post:
      operationId: readmitAttendee
      summary: Undo a removal
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/attendees/{participant}/role/{role}:
    parameters:
      - {$ref: "#/components/parameters/meeting"}
      - {$ref: "#/components/parameters/participant"}
      - {name: role, in: path, required: true, schema: {type: string, enum: [speaker, guest, audience]}}
    put:
      operationId: setRole
      summary: Bring a participant on stage, or send them back
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/attendees/{participant}/muted/{kind}:
    parameters:
      - {$ref: "#/components/parameters/meeting"}
      - {$ref: "#/components/parameters/participant"}
      - {name: kind, in: path, required: true, schema: {$ref: "#/components/schemas/Kind"}}
    get:
      operationId: getMuted
      summary: Whether it is muted
      responses:
        "200": {$ref: "#/components/responses/Register"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: mute
      summary: Stop forwarding a participant's microphone, camera or screen
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: unmute
      summary: Allow it again
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/scene:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getScene
      summary: What a host has put on air, if anything has been chosen
      responses:
        "200":
          description: The latest decision
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/OnAir"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setScene
      summary: Keep all but a scene from the audience. It replaces any pin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Scene"}}}}
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: clearScene
      summary: Put everybody who is on stage on air, with no pin
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/pin/{source}:
    parameters:
      - {$ref: "#/components/parameters/meeting"}
      - {name: source, in: path, required: true, description: The id of a camera or a screen, schema: {type: integer, format: int64}}
    put:
      operationId: pinFloor
      summary: Keep the floor with a screen, or with a camera and any later one of its sender's
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/pin:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getPin
      summary: The source that was pinned, if any
      responses:
        "200": {$ref: "#/components/responses/Register"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: unpinFloor
      summary: Let the floor follow the speaker again
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/activity:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getActivity
      summary: Every question, poll, chat line and caption
      parameters: [{$ref: "#/components/parameters/generation"}]
      responses:
        "200": {description: What the relays in reach hold. With any unreached it may lack acknowledged items, content: {application/json: {schema: {$ref: "#/components/schemas/Activity"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: postActivity
      summary: Post an item, or set its state or the rules, as a host would
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [type]
              properties:
                type: {type: string, enum: [post, set_state, set_rules]}
                key: {type: string, minLength: 16, maxLength: 64, description: Random. A post that is repeated with it is shown once}
                item: {$ref: "#/components/schemas/Item"}
                after: {$ref: "#/components/schemas/Item"}
                target: {type: string}
                state: {$ref: "#/components/schemas/ItemState"}
                rules: {$ref: "#/components/schemas/Rules"}
                version: {type: integer, format: int64}
      responses:
        "200": {description: The post is saved, content: {application/json: {schema: {$ref: "#/components/schemas/Item"}}}}
        "204": {description: The change is saved}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: eraseActivity
      summary: Erase every generation's items and votes, from all disks
      responses:
        "202": {$ref: "#/components/responses/Spreading"}
        "204": {description: No disk has the items any more}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/activity.csv:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: exportActivity
      summary: The same items for a spreadsheet, with a row for each option of a poll
      parameters: [{$ref: "#/components/parameters/generation"}]
      responses:
        "200": {description: The rows, content: {text/csv: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/recording:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getRecorded
      summary: Whether the meeting is being recorded
      responses:
        "200":
          description: As the relay that is asked knows it
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Recorded"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: startRecording
      summary: Record the meeting, unless that is being done, and tell everybody
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: stopRecording
      summary: Stop recording, and keep what has been recorded
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/recordings:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: listRecordings
      summary: The meeting's recordings, oldest first
      responses:
        "200": {description: Those in reach, content: {application/json: {schema: {$ref: "#/components/schemas/Recordings"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/recordings/{recording}:
    parameters: [{$ref: "#/components/parameters/meeting"}, {$ref: "#/components/parameters/recording"}]
    get:
      operationId: getRecording
      summary: A recording's pieces, captions and chapters
      responses:
        "200": {description: It grows while the recording is live, content: {application/json: {schema: {$ref: "#/components/schemas/Contents"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteRecording
      summary: Delete a recording for good, and stop it if it is live
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/recordings/{recording}/published:
    parameters: [{$ref: "#/components/parameters/meeting"}, {$ref: "#/components/parameters/recording"}]
    put:
      operationId: publishRecording
      summary: Open a recording to everybody who has a token of the meeting, or can sign in to it
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: hideRecording
      summary: Keep a recording for hosts alone, even during its meeting
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/recordings/{recording}/cuts:
    parameters: [{$ref: "#/components/parameters/meeting"}, {$ref: "#/components/parameters/recording"}]
    get:
      operationId: getCuts
      summary: The passages that are neither played nor exported
      responses:
        "200":
          description: It misses no earlier decision
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Cuts"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setCuts
      summary: Replace them. Each is widened to even seconds, and an empty list undoes all
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Cuts"}}}}
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/recordings/{recording}/pieces/{piece}:
    parameters: [{$ref: "#/components/parameters/meeting"}, {$ref: "#/components/parameters/recording"}, {name: piece, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getPiece
      summary: Two seconds of a recording. After 409, get the recording's pieces again
      responses:
        "200": {description: In the stored format, content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/recordings/{recording}/export:
    parameters: [{$ref: "#/components/parameters/meeting"}, {$ref: "#/components/parameters/recording"}]
    get:
      operationId: exportRecording
      summary: A recording as one file, which the relay makes first. 501 says that it lacks ffmpeg
      parameters:
        - {name: format, in: query, schema: {type: string, enum: [webm, mp4], default: webm}}
        - {name: language, in: query, description: "One of the recording's languages, whose interpreters are then heard over the quietened floor", schema: {type: string}}
        - {name: partial, in: query, description: "Export a recording that lacks something, which is otherwise refused with 409", schema: {type: boolean}}
        - {name: wait_s, in: query, description: "Answer 202 if the file takes longer. The export goes on if the same request comes again within 15 s", schema: {type: integer}}
      responses:
        "202":
          description: Ask again. It is this far, in seconds of the recording
          content: {application/json: {schema: {type: object, required: [done_s, of_s], properties: {done_s: {type: number}, of_s: {type: number}}}}}
        "200":
          description: With the voices mixed, captions and chapters
          content: {video/webm: {schema: {type: string, format: binary}}, video/mp4: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/recordings/{recording}/export/progress:
    parameters: [{$ref: "#/components/parameters/meeting"}, {$ref: "#/components/parameters/recording"}]
    get:
      operationId: getExportProgress
      summary: How far the relay that is asked has got with that export. 404 says that it makes none
      responses:
        "200":
          description: In seconds of the recording
          content: {application/json: {schema: {type: object, required: [done_s, of_s], properties: {done_s: {type: number}, of_s: {type: number}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/backstage:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getPhase
      summary: Whether the meeting is backstage
      responses:
        "200":
          description: As the relay that is asked knows it
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Phase"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: goBackstage
      summary: Keep hosts and speakers from the audience
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: goLive
      summary: Go live
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/event:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getEvent
      summary: The title, start time, logo and holding slide
      responses:
        "200":
          description: As the relay that is asked knows it
          headers: {ETag: {$ref: "#/components/headers/ETag"}, Trunkline-Set: {description: Whether the meeting has an event, schema: {type: boolean}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Event"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setEvent
      summary: Replace the event
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Event"}}}}
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteEvent
      summary: Delete the event. A meeting that only the event kept backstage is then live
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/reset:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    post:
      operationId: resetEvent
      summary: After a rehearsal, end the meeting, hide its recordings, and erase its activity and its report. If-Match names the generation
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/ticket:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    post:
      operationId: issueTicket
      summary: An entry token for a guest, which lasts until 12 hours after the start. With no body it is the organiser's own, as a host
      requestBody: {content: {application/json: {schema: {type: object, properties: {name: {type: string}, role: {type: string, enum: [host, speaker, guest, interpreter, captioner, audience], default: audience}, language: {type: string}}}}}}
      responses:
        "200": {description: The token, content: {application/json: {schema: {type: object, required: [token, expires], properties: {token: {type: string}, expires: {type: string, format: date-time}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/access:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: getAccess
      summary: Who may sign in, and in which role
      responses:
        "200":
          description: As the relay that is asked knows it
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Access"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setAccess
      summary: Replace the access list
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Access"}}}}
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteAccess
      summary: Let nobody sign in
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/sequence"}]
      responses:
        "204": {$ref: "#/components/responses/InForce"}
        "202": {$ref: "#/components/responses/Spreading"}
        default: {$ref: "#/components/responses/Problem"}
  /meetings/{meeting}/people:
    parameters: [{$ref: "#/components/parameters/meeting"}]
    get:
      operationId: listPeople
      summary: The hosts' list of who is on stage, has raised a hand, or is under a ruling
      responses:
        "200": {description: The list, content: {application/json: {schema: {$ref: "#/components/schemas/People"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /relays/{relay}/drain:
    parameters: [{name: relay, in: path, required: true, description: It must be the relay that is asked, schema: {type: string}}]
    post:
      operationId: drainRelay
      summary: Hand this relay's clients and trunks over, and exit
      responses:
        "204": {description: It has drained}
        default: {$ref: "#/components/responses/Problem"}
  /relays/{relay}/leave:
    parameters: [{name: relay, in: path, required: true, description: It must be the relay that is asked, schema: {type: string}}]
    post:
      operationId: leaveCluster
      summary: Drain this relay, hand its data over, leave the cluster and exit
      responses:
        "204": {description: It has left}
        default: {$ref: "#/components/responses/Problem"}
  /recover:
    post:
      operationId: recoverCluster
      summary: Take out every relay that this one cannot reach, and choose voters among the rest
      responses:
        "200":
          description: The relays that were taken out
          content: {application/json: {schema: {type: object, required: [removed], properties: {removed: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    adminToken: {type: http, scheme: bearer, bearerFormat: JWT, description: "From `trunkline token --admin`, or an organiser's sign-in, which opens only their own events"}
  parameters:
    meeting: {name: meeting, in: path, required: true, schema: {type: string, maxLength: 128}}
    participant: {name: participant, in: path, required: true, description: A token's subject, schema: {type: string, maxLength: 128}}
    at: {name: at, in: query, description: The occurrence nearest to this time. By default the latest., schema: {type: string, format: date-time}}
    generation: {name: generation, in: query, description: By default the last that has activity, schema: {type: integer, format: int64}}
    ifMatch: {name: If-Match, in: header, description: The ETag that the caller last saw of what it changes, schema: {type: string}}
    recording: {name: recording, in: path, required: true, schema: {type: string}}
    sequence:
      name: Trunkline-Sequence
      in: header
      description: The caller's name, a colon, and a number that rises with each of its requests. A repeat has the same.
      schema: {type: string, example: "scheduler:42"}
  headers:
    ETag: {description: The version of the ruling or pin, schema: {type: string}}
  responses:
    InForce:
      description: It is saved and in force on every relay
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
    Register:
      description: What stands. It misses no earlier decision
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content:
        application/json:
          schema:
            type: object
            properties:
              removed: {type: boolean}
              muted: {type: boolean}
              role: {$ref: "#/components/schemas/Role"}
              source: {type: integer, format: int64, description: The camera or screen that was pinned}
              unreached: {$ref: "#/components/schemas/Unreached"}
    Generation:
      description: It rises at each ending. Only during an upgrade can relays be unreached, and it may then be out of date.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content:
        application/json:
          schema:
            type: object
            required: [answered_by, unreached, generation]
            properties:
              answered_by: {type: string}
              unreached: {$ref: "#/components/schemas/Unreached"}
              generation: {type: integer, format: int64}
    Spreading:
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      description: It is saved, but the relays named are down or cut off. Each will have it when it is back. Ask again to see which are left.
      content:
        application/json:
          schema:
            type: object
            required: [unreached]
            properties:
              unreached: {type: array, items: {type: string}}
    Problem:
      description: >-
        400 for bad input, 401 without a valid token, 403 for a change with a read-only one, 404 for
        what was not found, 412 if If-Match or Trunkline-Sequence is out of date,
        503 for a change that is not done and never will be, unless it is applied, and for a read that most voters cannot confirm.
        504 for a change that may or may not be done: repeat it with the same Trunkline-Sequence.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    Phase: {type: object, required: [backstage], properties: {backstage: {type: boolean}, unreached: {$ref: "#/components/schemas/Unreached"}}}
    Event:
      type: object
      properties:
        title: {type: string, maxLength: 200}
        starts: {type: string, format: date-time}
        message: {type: string, maxLength: 500, description: Shown while the audience waits}
        logo: {type: string, maxLength: 1000, description: A picture's URL}
        slide: {type: string, maxLength: 1000, description: The URL of a picture that is shown while the audience waits}
        language: {type: string, maxLength: 35, description: "A tag such as en, for the captions and the page of those whose browsers ask for none that there is"}
        open: {type: boolean, description: The meeting begins live. Otherwise it begins backstage}
        record: {type: boolean, description: Going live starts a recording}
        publish: {type: boolean, description: Each recording begins as published}
    Scene:
      type: object
      required: [layout]
      properties:
        layout: {type: string, enum: [speaker, panel, screen, clip]}
        people: {type: array, maxItems: 12, items: {type: string}, description: Whose cameras and microphones are on air. Only a speaker scene has more than four}
        from: {type: string, description: Who sends the screen or the clip}
    OnAir: {type: object, properties: {scene: {$ref: "#/components/schemas/Scene"}, unreached: {type: array, items: {type: string}}}}
    Recorded: {type: object, required: [recording], properties: {recording: {type: boolean}, id: {type: string}}}
    Recordings:
      type: object
      required: [recordings]
      properties:
        recordings: {type: array, items: {$ref: "#/components/schemas/Contents"}}
        unreached: {type: array, items: {type: string}, description: "The relays that have not answered, and `the bucket` if that has not"}
    Organised:
      type: object
      required: [meeting, live, over]
      properties:
        meeting: {type: string}
        event: {$ref: "#/components/schemas/Event"}
        live: {type: boolean, description: It is not backstage}
        over: {type: boolean, description: It has been held}
    Cuts:
      type: object
      required: [cuts]
      properties:
        cuts: {type: array, maxItems: 30, items: {$ref: "#/components/schemas/Cut"}}
    Cut:
      type: object
      description: In seconds since the recording began. With no to_s, it goes on to the end. A recording's own reply has at_s, its place in what is played
      required: [from_s]
      properties: {from_s: {type: number}, to_s: {type: number}, at_s: {type: number}}
    Contents:
      type: object
      description: A list of recordings leaves out their pieces, captions and chapters
      required: [id, state, started, duration_s, bytes, region, in_bucket]
      properties:
        id: {type: string}
        state: {type: string, enum: [live, finishing, ready, incomplete, unreached]}
        started: {type: string, format: date-time}
        duration_s: {type: number}
        bytes: {type: integer}
        region: {type: string, description: Where it was started}
        holders: {type: array, items: {type: string}, description: The relays in reach whose copies lack nothing that another has}
        in_bucket: {type: boolean}
        audience: {type: string, enum: [hosts, attendees, everybody], description: "Who may watch. Attendees may only while its meeting goes on"}
        missing:
          type: array
          description: What cannot be played, in seconds since the recording began. With no to_s, it goes on to the end. A recording's own reply has at_s, its place in what is played
          items: {type: object, required: [from_s], properties: {from_s: {type: number}, to_s: {type: number}, at_s: {type: number}}}
        cuts: {type: array, items: {$ref: "#/components/schemas/Cut"}}
        blackouts:
          type: array
          description: Where a relay with no ffmpeg has a black stage after a cut, which ends at resumes_s. It would keep the picture if it ended at keyframe_s
          items: {type: object, properties: {at_s: {type: number}, duration_s: {type: number}, resumes_s: {type: number}, keyframe_s: {type: number}}}
        interrupted:
          type: array
          description: When no relay recorded, in the same terms
          items: {type: object, required: [from_s], properties: {from_s: {type: number}, to_s: {type: number}, at_s: {type: number}}}
        unheard:
          type: array
          description: When these relays or their voices were out of the recorders' reach, and nothing has shown since that they had no more
          items: {type: object, required: [from_s, relays], properties: {from_s: {type: number}, to_s: {type: number}, relays: {type: array, items: {type: string}}}}
        pieces:
          type: array
          items:
            type: object
            required: [name, start_s, duration_s, key_piece]
            properties:
              name: {type: string}
              start_s: {type: number}
              recorded_s: {type: number, description: "Its start in seconds since the recording began, as a cut has it"}
              duration_s: {type: number}
              key_piece: {type: integer, description: The place in this list from which to decode it}
              face_piece: {type: integer, description: The same for its faces}
        captions: {type: array, items: {$ref: "#/components/schemas/Note"}}
        languages: {type: array, items: {type: string}, description: Those that have been interpreted into}
        chapters: {type: array, items: {$ref: "#/components/schemas/Note"}}
        scenes:
          type: array
          description: Where the pictures go from each time on. With no shots the stage is all
          items: {type: object, required: [at_s], properties: {at_s: {type: number}, shots: {type: array, items: {$ref: "#/components/schemas/Shot"}}}}
    Shot:
      type: object
      description: A place in hundredths of a frame of 16 by 9. One of over half the size is the stage, and any other is its source's face
      required: [x, y, size]
      properties: {source: {type: integer, format: int64}, participant: {type: string}, name: {type: string}, x: {type: integer}, y: {type: integer}, size: {type: integer}}
    Note: {type: object, required: [at_s, text], properties: {at_s: {type: number}, text: {type: string}, language: {type: string}}}
    Access:
      type: object
      description: "A rule is ada@example.com, *@example.com, group:NAME, id:ID or *. The highest role that matches counts."
      properties:
        hosts: {type: array, items: {type: string}}
        speakers: {type: array, items: {type: string}}
        interpreters: {type: array, items: {type: string}, description: "A language and = before each rule, as in ja=kenji@example.com"}
        captioners: {type: array, items: {type: string}}
        audience: {type: array, items: {type: string}}
        screens:
          type: object
          description: "Each lobby screen's name, with the SHA-256 of its secret. Its link is /?screen=MEETING#SECRET. Leaving one out revokes it. With no screens at all, and not {}, they stay as they are, or the reply is 412."
          additionalProperties: {type: string, pattern: "^[0-9a-f]{64}$"}
    Problem:
      type: object
      required: [error]
      properties:
        error: {type: string}
        applied: {type: boolean, description: The change is in force on the relays in reach all the same}
        held: {type: boolean, description: "It is so as a hold, and the relay retries it on the version that it had"}
        lifted: {type: boolean, description: The change has lifted a hold}
        unreached: {$ref: "#/components/schemas/Unreached"}
    Unreached: {type: array, items: {type: string}, description: Relays that have no path or did not answer in time}
    Status:
      type: object
      required: [answered_by, unreached, relays, trunks, meetings]
      properties:
        placeless: {type: array, items: {type: string}, description: Members whose region the cluster file lacks}
        indispensable: {type: array, items: {type: string}, description: "The regions whose loss would stop decisions, if there are several"}
        dropped_voters: {type: integer, description: Voters that are not among the relays}
        stopped: {type: array, items: {type: string}, description: "Relays of the file that have left only because they stopped together"}
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        relays: {type: array, items: {$ref: "#/components/schemas/Relay"}}
        trunks: {type: array, items: {$ref: "#/components/schemas/Trunk"}}
        meetings: {type: array, items: {$ref: "#/components/schemas/Summary"}}
        failing_senders:
          type: array
          description: Those of every relay. Somebody who sends in several meetings on one relay has only a `participant`.
          items:
            type: object
            required: [participant]
            properties: {meeting: {type: string}, participant: {type: string}, name: {type: string}}
        lines: {type: array, items: {$ref: "#/components/schemas/Line"}}
        offices: {type: array, items: {$ref: "#/components/schemas/Office"}}
    Relays:
      type: object
      required: [answered_by, unreached, relays]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        relays: {type: array, items: {$ref: "#/components/schemas/Relay"}}
    Trunks:
      type: object
      required: [answered_by, unreached, trunks]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        trunks: {type: array, items: {$ref: "#/components/schemas/Trunk"}}
    Lines:
      type: object
      required: [answered_by, unreached, lines]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        lines: {type: array, items: {$ref: "#/components/schemas/Line"}}
    LoadTokens:
      type: object
      required: [subjects, tokens]
      properties:
        subjects: {type: string, description: Each token's subject is this and its index}
        tokens: {type: array, items: {type: string}}
    Checks:
      type: object
      required: [answered_by, unreached, incomplete, places]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        incomplete: {type: boolean, description: "Some results have not come, or had no room"}
        places: {type: array, items: {$ref: "#/components/schemas/CheckedPlace"}}
    CheckedPlace:
      type: object
      required: [name, people, ways, slow, median_rate_bps, troubled]
      properties:
        name: {type: string, description: "An office, an address that several people share, or the rest of a region"}
        people: {type: integer, description: "Each counts once on each network, with their latest result"}
        ways:
          type: object
          properties: {udp: {type: integer}, tcp: {type: integer}, tls: {type: integer}, https: {type: integer}, none: {type: integer}}
        slow: {type: integer, description: Those who can watch with under 3.4 Mbps}
        median_rate_bps: {type: integer, format: int64}
        troubled: {type: array, maxItems: 20, description: "Those who cannot watch, and then the slowest", items: {$ref: "#/components/schemas/Check"}}
    Check:
      type: object
      required: [at, participant, network, region, way, rate_bps]
      properties:
        at: {type: string, format: date-time}
        participant: {type: string}
        name: {type: string}
        network: {type: string, description: "The public address, or with IPv6 its /64, as a prefix"}
        region: {type: string}
        way: {type: string, enum: [udp, tcp, tls, https, none]}
        rate_bps: {type: integer, format: int64, description: Zero if the download failed}
    Offices:
      type: object
      required: [answered_by, unreached, offices]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        offices: {type: array, items: {$ref: "#/components/schemas/Office"}}
    Office:
      type: object
      required: [name, region, viewers, meetings, rate_bps, served_bps, saved_bps, capacity_bps, shed, relays]
      properties:
        name: {type: string}
        region: {type: string}
        viewers: {type: integer, description: Those whose media comes from its relays}
        meetings: {type: array, items: {type: string}}
        rate_bps: {type: integer, format: int64, description: What crosses its line for those relays}
        served_bps: {type: integer, format: int64, description: "What they send to the viewers, by their own word"}
        saved_bps: {type: integer, format: int64, description: The difference}
        capacity_bps: {type: integer, format: int64, description: "The line's limit, or zero if it has shown none"}
        shed: {type: integer, description: Streams that are wanted and have no room on the line}
        relays: {type: array, items: {$ref: "#/components/schemas/OfficeRelay"}}
    OfficeRelay:
      type: object
      required: [id, name, version, address, viewers, load, served_bps]
      properties:
        id: {type: integer, format: int64, description: Drawn at each start}
        name: {type: string}
        version: {type: string}
        address: {type: string, description: That it dials from}
        parent: {type: string, description: The relay that feeds it. Absent if another relay of its office does}
        websocket: {type: boolean, description: Its link has no UDP}
        draining: {type: boolean}
        viewers: {type: integer}
        load: {type: number}
        served_bps: {type: integer, format: int64}
    Line:
      type: object
      required: [address, viewers, lowered, stopped, rate_bps, capacity_bps, wanted_bps, meetings]
      properties:
        address: {type: string, description: "The viewers' IPv4 address or IPv6 network, as a prefix"}
        viewers: {type: integer}
        lowered: {type: integer, description: Those who get less than they asked for}
        stopped: {type: integer, description: Those who lack a picture}
        rate_bps: {type: integer, format: int64, description: All that they were sent in the last 450 ms}
        capacity_bps: {type: integer, format: int64, description: What the line has room for beside its other traffic}
        wanted_bps: {type: integer, format: int64, description: What the pictures that they asked for would take}
        meetings: {type: array, items: {type: string}}
    Meetings:
      type: object
      required: [answered_by, unreached, meetings]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        meetings: {type: array, items: {$ref: "#/components/schemas/Summary"}}
    Meeting:
      type: object
      required: [answered_by, unreached, name, clients, relays, sources, hops]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        name: {type: string}
        clients: {type: integer}
        relays: {type: object, additionalProperties: {type: integer}, description: The number of clients on each}
        sources: {type: array, items: {$ref: "#/components/schemas/Source"}}
        hops: {type: array, items: {$ref: "#/components/schemas/Hop"}}
    Page:
      type: object
      required: [answered_by, unreached, attendees]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        attendees: {type: array, items: {$ref: "#/components/schemas/Attendee"}}
        next: {type: string, description: Absent on the last page}
    Kind: {type: string, enum: [microphone, camera, screen]}
    People:
      type: object
      required: [answered_by, unreached, people, full, hands, hand_count]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        people: {type: array, items: {$ref: "#/components/schemas/Person"}}
        full: {type: boolean, description: Nobody is left out but hands}
        hands: {type: array, items: {$ref: "#/components/schemas/Person"}, description: The longest raised first}
        hand_count: {type: integer}
    Person:
      type: object
      required: [participant]
      properties:
        participant: {type: string}
        name: {type: string}
        present: {type: boolean}
        role: {$ref: "#/components/schemas/Role"}
        raised: {type: boolean}
        muted: {type: array, items: {$ref: "#/components/schemas/Kind"}}
        removed: {type: boolean}
        invited_to_speak: {type: boolean, description: Their token is a speaker's and a host has sent them back}
        spotlit: {type: boolean, description: The pin is on their camera even while that is off}
        unconfirmed: {type: boolean, description: Some relay lacks a ruling on them that was made at this one}
        holds:
          type: array
          description: Which of the above is only a hold
          items: {type: object, required: [type], properties: {type: {type: string, enum: [mute, remove, set_role]}, kind: {$ref: "#/components/schemas/Kind"}}}
    Participant:
      type: object
      required: [answered_by, unreached, connections]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        connections: {type: array, items: {$ref: "#/components/schemas/Connection"}}
        visits: {type: array, items: {type: object}, description: "Their records so far, as in docs/visits.md"}
    Relay:
      type: object
      required: [name, region, url]
      properties:
        name: {type: string}
        region: {type: string}
        url: {type: string}
        zone: {type: string}
        member: {type: integer, description: The number under which it joined by itself. Absent for a relay of the file}
        stage: {type: string, enum: [joining, active, leaving]}
        voter: {type: boolean, description: It is one of those that agree on the members}
        tiebreaker: {type: boolean, description: Its region takes no clients}
        link_version: {type: integer, description: "Of the protocol between relays. Absent for a relay that was neither reached nor heard"}
        health: {$ref: "#/components/schemas/Health"}
    Health:
      type: object
      description: Absent for a relay that was not reached
      required: [ready, version, epoch, layout, uptime_s, attendees, senders, connecting, load]
      properties:
        ready: {type: boolean}
        trouble: {type: string, description: Why it is not ready}
        risks: {type: array, items: {type: string}, description: "Why no other relay should be taken down now: what it is fetching, cannot save, or holds too few copies of"}
        leaderless: {type: boolean, description: "It is a voter, and has had no leader for 5 s"}
        disk_fails: {type: boolean}
        version: {type: string}
        epoch: {type: integer, description: Of its cluster file}
        layout: {type: string, description: "The same on relays whose files have the same epoch, relays, regions and trunks"}
        settings: {type: string, description: "The same on relays with the same keys, token issuers, ICE servers and settings of trunks"}
        digests: {type: object, additionalProperties: {type: string}, description: "One for each setting of its file, by name"}
        order: {type: string, description: "The same on relays whose files list the relays in one order"}
        uptime_s: {type: integer}
        attendees: {type: integer, description: Clients that receive}
        senders: {type: integer, description: Clients that only send}
        sending: {type: integer, description: "Participants with a source here, whether they receive or not"}
        encoders: {type: integer, description: "Senders that came by WHIP, and cannot move"}
        connecting: {type: integer, description: Connections with no media yet}
        frozen: {type: integer, description: Attendees of whom some picture stands still or is missing}
        failing_senders: {type: array, items: {type: string}, description: "Participants whose camera has stalled, or whose upload loses a tenth or more"}
        load: {type: number, description: The busy share of the cores that forward media}
    Trunk:
      type: object
      required: [between, ways]
      properties:
        between: {type: array, items: {type: string}, minItems: 2, maxItems: 2}
        ways: {type: array, items: {$ref: "#/components/schemas/Way"}, description: One for each gateway that answered}
    Way:
      type: object
      required: [from, to, gateway, far_gateway, rate_bps, loss, rtt_ms, carried, shed]
      properties:
        from: {type: string}
        to: {type: string}
        gateway: {type: string}
        far_gateway: {type: string}
        rate_bps: {type: integer, format: int64, description: All that was sent in the last 450 ms}
        capacity_bps: {type: integer, format: int64, description: Absent until the trunk has shown a limit}
        loss: {type: number, description: From 0 to 1}
        rtt_ms: {type: number}
        carried: {$ref: "#/components/schemas/PerLayer"}
        shed: {$ref: "#/components/schemas/PerLayer"}
        avoided: {$ref: "#/components/schemas/Cause"}
    Cause:
      type: string
      description: Why some trees or all go round a trunk where they can
      enum: [no_room, loss, unsteady, cost, no_transit]
    Avoided:
      type: object
      description: The trunk, by its regions, that keeps a source off the way with the least delay
      required: [from, to, cause]
      properties:
        from: {type: string}
        to: {type: string}
        cause: {$ref: "#/components/schemas/Cause"}
    PerLayer:
      type: object
      description: Numbers of streams
      required: [low, medium, high]
      properties: {low: {type: integer}, medium: {type: integer}, high: {type: integer}}
    Summary:
      type: object
      required: [name, clients, sources, relays]
      properties: {name: {type: string}, clients: {type: integer}, sources: {type: integer}, relays: {type: integer}}
    Layer: {type: string, enum: [low, medium, high]}
    Role: {type: string, enum: [host, speaker, guest, captioner, audience]}
    ItemState: {type: string, enum: [open, pending, answered, closed, deleted], description: An item that is open has none}
    Item:
      type: object
      properties:
        id: {type: string}
        at: {type: integer, format: int64, description: Unix milliseconds}
        kind: {type: string, enum: [chat, question, poll, caption]}
        participant: {type: string}
        name: {type: string}
        anonymous: {type: boolean}
        text: {type: string}
        options: {type: array, items: {type: string}}
        language: {type: string}
        of: {type: string, description: "The caption that this one translates, and is deleted with"}
        backstage: {type: boolean}
        state: {$ref: "#/components/schemas/ItemState"}
        votes: {type: array, items: {type: integer}, description: "The total of each option, or a question's upvotes"}
    Rules:
      type: object
      properties:
        stage_chat: {type: boolean}
        slow_seconds: {type: integer}
        approval: {type: boolean}
        named_only: {type: boolean}
    Activity:
      type: object
      required: [generation, generations, version, rules, items]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        generation: {type: integer, format: int64}
        generations: {type: array, items: {type: integer, format: int64}, description: All that are kept}
        version: {type: integer, format: int64}
        rules: {$ref: "#/components/schemas/Rules"}
        items: {type: array, items: {$ref: "#/components/schemas/Item"}}
    Source:
      type: object
      required: [id, incarnation, kind, participant, home, layers, has_floor, lost]
      properties:
        id: {type: integer, format: int64}
        incarnation: {type: integer, format: int64, description: Rises when its sender reconnects}
        kind: {type: string, enum: [camera, screen, microphone]}
        participant: {type: string}
        name: {type: string}
        home: {type: string, description: The relay that its sender is on}
        layers: {type: array, items: {$ref: "#/components/schemas/Layer"}}
        language: {type: string, description: An interpreter's}
        has_floor: {type: boolean}
        backstage: {type: boolean, description: Only hosts and speakers get it}
        lost: {type: boolean, description: Its sender is gone and may yet resume}
        since: {type: integer, format: int64, description: When it began to be sent in Unix milliseconds}
    Hop:
      type: object
      required: [source, from, to, trunk, layers, withheld]
      properties:
        source: {type: integer, format: int64}
        from: {type: string}
        to: {type: string}
        trunk: {type: boolean}
        layers: {type: array, items: {$ref: "#/components/schemas/Layer"}}
        withheld: {type: array, items: {$ref: "#/components/schemas/Layer"}, description: Shed here or further up}
        avoids: {$ref: "#/components/schemas/Avoided"}
    Attendee:
      type: object
      required: [participant, role, relay]
      properties:
        participant: {type: string}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        relay: {type: string}
        office: {type: string, description: The office whose relay serves its media}
    Report:
      type: object
      required: [meeting, from, to, occurrences, lacks, outages, visits, peak, present, all, regions, offices, worst, timeline]
      properties:
        meeting: {type: string}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        occurrences:
          type: array
          description: All that are kept. Half an hour with nobody there parts two.
          items: {type: object, properties: {from: {type: string, format: date-time}, to: {type: string, format: date-time}}}
        lacks: {type: array, items: {type: string}, description: Sentences that say what is known to be missing}
        outages:
          type: array
          description: Relays whose records end with connections open
          items: {type: object, properties: {relay: {type: string}, at: {type: string, format: date-time}, connections: {type: integer}}}
        visits: {type: integer}
        peak: {type: integer, description: The most people at one time}
        present: {type: integer, description: The people who are still there}
        no_media: {type: integer, description: The people who never got sound or picture}
        replay:
          type: object
          description: Those who have watched its recordings, hosts aside, and how many of them had not attended
          properties: {people: {type: integer}, absent: {type: integer}}
        all: {$ref: "#/components/schemas/Group"}
        regions: {type: array, items: {$ref: "#/components/schemas/Group"}}
        offices: {type: array, items: {$ref: "#/components/schemas/Group"}}
        worst: {type: array, maxItems: 50, items: {$ref: "#/components/schemas/RankedPerson"}}
        timeline:
          type: array
          items:
            type: object
            properties:
              from: {type: string, format: date-time}
              to: {type: string, format: date-time}
              people: {type: integer, description: The most at one time}
              causes: {type: array, items: {$ref: "#/components/schemas/TroubleCause"}, description: Summed over all connections}
    Ranking:
      type: object
      required: [answered_by, unreached, all, regions, offices, people, more]
      properties:
        answered_by: {type: string}
        unreached: {$ref: "#/components/schemas/Unreached"}
        all: {$ref: "#/components/schemas/Group"}
        regions: {type: array, items: {$ref: "#/components/schemas/Group"}}
        offices: {type: array, items: {$ref: "#/components/schemas/Group"}}
        people: {type: array, items: {$ref: "#/components/schemas/RankedPerson"}, description: Each by their worst connection}
        more: {type: boolean, description: A higher limit gives more people}
    Group:
      type: object
      required: [name, people, troubled, seconds, frozen_s, downgraded_s]
      properties:
        name: {type: string}
        people: {type: integer, description: A ranking counts each device}
        troubled: {type: integer, description: Those who have had a bad time}
        frozen_now: {type: integer}
        downgraded_now: {type: integer}
        seconds: {type: number, description: In the meeting}
        frozen_s: {type: number}
        downgraded_s: {type: number}
        relays_lost: {type: integer, description: Connections whose relay failed. That freeze is not timed.}
        causes: {type: array, items: {$ref: "#/components/schemas/TroubleCause"}, description: The worst first}
    RankedPerson:
      type: object
      required: [participant, role, region, relay, seconds, frozen_s, downgraded_s]
      properties:
        participant: {type: string}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        region: {type: string}
        relay: {type: string}
        office: {type: string}
        now: {$ref: "#/components/schemas/TroubleCause"}
        meeting: {type: string, description: In a ranking of all meetings}
        partial: {type: boolean, description: A word of the search is only a part of one of theirs}
        lost_at: {type: string, format: date-time, description: When somebody whose connection is lost was last heard. Only a search lists them.}
        no_media: {type: boolean, description: "In a report: they never got sound or picture"}
        seconds: {type: number, description: In the meeting}
        frozen_s: {type: number}
        downgraded_s: {type: number}
        relays_lost: {type: integer, description: Connections whose relay failed. That freeze is not timed.}
        causes: {type: array, items: {$ref: "#/components/schemas/TroubleCause"}, description: The worst first}
    TroubleCause:
      type: object
      required: [kind, reason, seconds]
      properties:
        kind: {type: string, enum: [freeze, downgrade]}
        reason: {type: string}
        seconds: {type: number}
    Connection:
      type: object
      required: [participant, role, relay, connected, rate_bps, loss, slots]
      properties:
        participant: {type: string}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        relay: {type: string}
        office: {type: string, description: The office whose relay serves its media}
        connected: {type: boolean, description: Its media handshake is over}
        silent_s: {type: integer, description: Whole seconds since its last packet came}
        rate_bps: {type: integer, format: int64, description: What its layers need}
        capacity_bps: {type: integer, format: int64, description: Absent until its last mile has shown a limit}
        line: {type: string, description: The address of the line that it shares}
        loss: {type: number, description: On its last mile and from 0 to 1}
        slots: {type: array, items: {$ref: "#/components/schemas/Slot"}}
        upload:
          type: object
          description: Absent unless it publishes
          required: [loss, stalled]
          properties:
            loss: {type: number, description: Before any repair and from 0 to 1}
            stalled: {type: boolean, description: Its camera has sent nothing for seconds}
    Slot:
      type: object
      required: [source, stage, asked, path]
      properties:
        source: {type: integer, format: int64}
        stage: {type: boolean}
        asked: {$ref: "#/components/schemas/Layer"}
        playing: {$ref: "#/components/schemas/Layer"}
        frozen: {type: boolean, description: The picture stands still or is missing}
        reason: {type: string, description: "Why it is not as asked: that of a status, or last_mile_loss"}
        path: {type: array, items: {$ref: "#/components/schemas/Hop"}, description: From the source's home}
