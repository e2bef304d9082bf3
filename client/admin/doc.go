// Package admin is the Go client of Vokalo's admin API, and defines that API's JSON types. It imports only the
// standard library. docs/reference/admin-api.md describes the endpoints.
//
// Give [NewClient] the admin URLs of all directory replicas, and the token of the least scope that the program needs:
//
//   - `vokalo token read` for every Get, List and Query method, such as [Client.QueryStreams] for a feed;
//   - `vokalo token moderate` also for [Client.EndStream];
//   - a stream's publish token for [Client.PostCue], [Client.CreateClip], [Client.ReleaseClip] and
//     [Client.ListRecordings] of that stream;
//   - `vokalo token admin` for everything.
//
// A refusal is an [*Error]. After any other error, which means that the context ended before a replica answered, a
// change may or may not have taken effect. The client repeats a change by itself, and it takes effect at most once.
//
// Rates are bytes per second on the wire, and bitrates are bit/s.
package admin
