from bondchain.cli import main

main()
