# A Trunkline cluster. Every relay reads this same file, and finds itself by name.
# As written, it runs on one machine and is open to no other.
# After a change, run `trunkline check --config cluster.yaml`, and send every relay SIGHUP.

# Whoever has the key can join the cluster and issue tokens. Paths start from this file's directory.
key_file: cluster.key

# Raise it when you change relays, regions or trunks.
epoch: 1

# A region is a set of relays that reach each other cheaply. With three or more, it saves its
# sessions by itself. A cluster needs three relays to lose none in a crash.
regions:
  - name: east
    relays:
      - name: east-1
        data_dir: data/east-1              # its own, on a local disk
        link: {listen: "127.0.0.1:7010"}   # UDP, for other relays
        media: {listen: "127.0.0.1:7011"}  # UDP, for clients
        http: {listen: "127.0.0.1:7012"}   # TCP: signalling, the pages and the API
      - name: east-2
        data_dir: data/east-2
        link: {listen: "127.0.0.1:7020"}
        media: {listen: "127.0.0.1:7021"}
        http: {listen: "127.0.0.1:7022"}
  - name: west
    relays:
      - name: west-1
        data_dir: data/west-1
        link: {listen: "127.0.0.1:7030"}
        media: {listen: "127.0.0.1:7031"}
        http: {listen: "127.0.0.1:7032"}
      # A relay on a server of its own looks like this. Browsers need HTTPS to use a camera.
      # - name: west-2
      #   data_dir: /var/lib/trunkline/west-2
      #   link: {listen: ":7000", advertise: "192.0.2.2:7000"}
      #   media: {listen: ":7001", advertise: ["198.51.100.2:7001"]}
      #   http:
      #     listen: ":443"
      #     url: https://west-2.example.com
      #     tls: {cert_file: fullchain.pem, key_file: key.pem}
      # With what they share under a top-level "defaults", each takes one line: {name: west-3, host: west-3.example.com}

# A trunk is the backbone link between two regions. Its capacity is measured.
# The delay is one way, and only orders regions by nearness.
trunks:
  - {between: [east, west], delay: 30ms}

# For each relay. A relay's entry may have limits of its own.
# limits: {max_attendees: 5000}

# Tell your application when meetings and senders start and end.
# webhook: {url: "https://app.example.com/hooks/trunkline", secret_file: webhook.secret}
