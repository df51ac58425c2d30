# One transport: TLS 1.3, with a certificate for each machine
