package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/units"
	"trunkline/internal/config"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/visits/stafflist"
)

type linksCommand struct {
	List     string         `arg:"" placeholder:"FILE" help:"A CSV file whose first row names its columns, or - for standard input."`
	Config   string         `required:"" placeholder:"FILE" help:"The cluster file."`
	Meeting  string         `required:"" help:"The meeting that the links open."`
	URL      string         `help:"Where the links lead (default: the first relay of each person's region column, or of the file)."`
	Subject  string         `placeholder:"COLUMN" help:"The column that tells people apart (default: subject, id or email)."`
	Name     string         `placeholder:"COLUMN" help:"The column of names that others see (default: name)."`
	Role     string         `placeholder:"COLUMN" help:"The column that says host, speaker, interpreter, captioner or audience (default: role). Empty is audience. An interpreter needs a tag, such as ja, in the column called language."`
	ValidFor units.Duration `default:"12h" help:"How long the links can be used, like 12h or 7d."`
	generationFlag
}

var subjectHeadings = []string{"subject", "id", "email", "emailaddress", "mail", "userid"}

func (c *linksCommand) Run(ctx context.Context, stdout io.Writer) error {
	list, err := c.link(ctx)
	if err != nil {
		return exitError{exitBadInput, err}
	}
	return list.Write(stdout)
}

// link adds a link to every row, or to none.
func (c *linksCommand) link(ctx context.Context) (*stafflist.List, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	cluster, err := config.Load(c.Config)
	if err != nil {
		return nil, err
	}
	if c.URL == "" && len(cluster.Relays) == 0 {
		return nil, errNoURL
	}
	claims := token.Claims{Meeting: c.Meeting, Subject: "anybody", Role: token.Audience, Expires: time.Now().Add(c.ValidFor.Std())}
	if _, err := token.Issue(cluster.Key, claims); err != nil {
		return nil, err
	}
	list, err := c.read()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.List, err)
	}
	subject, subjectErr := list.Column(c.Subject, subjectHeadings...)
	name, nameErr := list.Column(c.Name, "name", "displayname", "fullname")
	role, roleErr := list.Column(c.Role, "role")
	region, _ := list.Column("", "region")
	language, _ := list.Column("", "language")
	if subject < 0 && subjectErr == nil {
		subjectErr = fmt.Errorf("no column is called subject, id or email: name one of %q with --subject. If those are a title, name a column from the row of headings", list.Header)
	}
	if err := cmp.Or(subjectErr, nameErr, roleErr); err != nil {
		return nil, fmt.Errorf("%s: %w", c.List, err)
	}
	claims.Generation, claims.LeastGeneration = c.generationOf(ctx, cluster, c.URL, c.Meeting)
	seen := map[string]int{}
	return list, list.AddColumn(c.List, "link", func(row stafflist.Row) (string, error) {
		claims.Subject, claims.Name = row.Cell(subject), row.Cell(name)
		if claims.Subject == "" {
			return "", fmt.Errorf("the subject is empty: fill in %q, or delete the row if it is a title or a total", list.Header[subject])
		}
		claims.Role = cmp.Or(token.Role(strings.ToLower(row.Cell(role))), token.Audience)
		claims.Language = ""
		if claims.Role == token.Interpreter { // a staff list may give everybody's
			claims.Language = row.Cell(language)
		}
		signed, err := token.Issue(cluster.Key, claims)
		if line := seen[claims.Subject]; err == nil && line != 0 {
			err = fmt.Errorf("%q is on line %d too", claims.Subject, line)
		}
		seen[claims.Subject] = row.Line
		door, doorErr := c.door(cluster, row.Cell(region))
		return door + "/#token=" + signed, cmp.Or(err, doorErr)
	})
}

func (c *linksCommand) check() error {
	if c.ValidFor == 0 || c.ValidFor.Std() > ledger.Retention {
		return errors.New("--valid-for must be above zero and at most 90d, after which a removal is forgotten")
	}
	parsed, err := url.Parse(c.URL)
	if c.URL != "" && (err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || strings.ContainsAny(c.URL, "?#")) {
		return errors.New("--url must be like https://meet.example.com, with no query or fragment")
	}
	return nil
}

func (c *linksCommand) read() (*stafflist.List, error) {
	keys := subjectHeadings
	if c.Subject != "" {
		keys = []string{c.Subject}
	}
	if c.List == "-" {
		return stafflist.Read(os.Stdin, keys...)
	}
	file, err := os.Open(c.List)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer func() { _ = file.Close() }()
	return stafflist.Read(file, keys...)
}

// door is the URL for somebody of a region. Its relay spreads those who come over the others there.
func (c *linksCommand) door(cluster *config.Cluster, region string) (string, error) {
	if c.URL != "" {
		return strings.TrimRight(c.URL, "/"), nil
	}
	var names []string
	for _, known := range cluster.Declared().Regions {
		if named := strings.EqualFold(known.Name, region); named && len(known.Relays) == 0 {
			return "", fmt.Errorf("the cluster file lists no relay in %s: leave the region empty, or give --url", known.Name)
		} else if named || region == "" && len(known.Relays) > 0 {
			relay, err := cluster.Relay(known.Relays[0].Name)
			return relay.HTTP.URL, err
		}
		names = append(names, known.Name)
	}
	return "", fmt.Errorf("there is no region %q: use one of %s, leave it empty, or give --url", region, strings.Join(names, ", "))
}
