package config

import (
	"cmp"
	"net"
	"net/url"
	"strconv"
)

// resumePortOffset is the default distance from the entry port to the resume port. Neighbouring ports are often in use.
const resumePortOffset = 1000

// GetResumeEndpoint returns the base URL and the listening address of the relay's resume port, with their defaults.
// Both are empty if there is none. A relay without TLS recognises a resume by its request, and needs none by default.
func (r *Relay) GetResumeEndpoint() (baseURL, address string) {
	public, err := url.Parse(r.PublicURL)
	if err != nil || r.ResumeURL == r.PublicURL || r.TLS.CertificateFile == "" && r.ResumeURL+r.ResumeListen == "" {
		return "", ""
	}
	listenHost, listenPort, _ := net.SplitHostPort(r.PublicListen)
	if resume, err := url.Parse(r.ResumeURL); err == nil && r.ResumeURL != "" {
		return r.ResumeURL, cmp.Or(r.ResumeListen, net.JoinHostPort(listenHost, getPort(resume)))
	}
	address, port := net.JoinHostPort(listenHost, addPortOffset(listenPort)), addPortOffset(getPort(public))
	if r.ResumeListen != "" {
		address = r.ResumeListen
		_, port, _ = net.SplitHostPort(address)
	}
	return public.Scheme + "://" + net.JoinHostPort(public.Hostname(), port), address
}

func getPort(parsed *url.URL) string { return cmp.Or(parsed.Port(), defaultPorts[parsed.Scheme]) }

// addPortOffset subtracts the offset from a port that is too high to add it to.
func addPortOffset(port string) string {
	number, _ := strconv.Atoi(port) // validated before
	if number+resumePortOffset > 65535 {
		return strconv.Itoa(number - resumePortOffset)
	}
	return strconv.Itoa(number + resumePortOffset)
}
