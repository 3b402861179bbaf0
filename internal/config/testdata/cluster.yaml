key_env: TRUNKLINE_KEY
epoch: 2
limits:
  max_attendees: 2000
regions:
  - name: east
    relays:
      - name: east-1
        data_dir: data/east-1
        link: {listen: "192.0.2.1:7000"}
        media: {listen: "192.0.2.1:7001"}
        http: {listen: "192.0.2.1:8080"}
  - name: west
    relays:
      - name: west-1
        data_dir: /var/lib/trunkline
        link: {listen: ":7000", advertise: "192.0.2.2:7000"}
        media: {listen: ":7001", advertise: ["198.51.100.2:7001", "[2001:db8::2]:7001"]}
        http: {listen: "127.0.0.1:8080", url: "https://west-1.example.com/"}
trunks:
  - between: [east, west]
    delay: 30ms
