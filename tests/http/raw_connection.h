// A blocking connection that sends raw bytes and parses responses with Beast.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>

#include "http/http_server.h"

namespace spantree {

class RawConnection {
 public:
  // Connects from the address 127.0.0.`client_number`.
  explicit RawConnection(const HttpServer& server, uint8_t client_number = 1)
      : socket_(io_context_, boost::asio::ip::tcp::endpoint(
                                 boost::asio::ip::address_v4({127, 0, 0, client_number}), 0)) {
    socket_.connect({boost::asio::ip::address_v4::loopback(), server.GetPort()});
    socket_.set_option(boost::asio::ip::tcp::no_delay(true));
  }

  void Send(std::string_view text) { boost::asio::write(socket_, boost::asio::buffer(text)); }
  // Each of `headers` ends with CRLF.
  void SendRequest(std::string_view request_line, std::string_view body = "",
                   std::string_view headers = "") {
    Send(fmt::format("{} HTTP/1.1\r\n{}Content-Length: {}\r\n\r\n{}", request_line, headers,
                     body.size(), body));
  }
  // Returns the status and the body, or the transport error.
  std::string Receive(bool has_body = true) {
    boost::system::error_code error;
    boost::beast::http::response_parser<boost::beast::http::string_body> parser;
    parser.body_limit(1 << 30);
    parser.skip(!has_body);
    boost::beast::http::read(socket_, buffer_, parser, error);
    response_ = parser.release();
    return error ? error.message() : fmt::format("{} {}", response_.result_int(), response_.body());
  }
  std::string Call(std::string_view request_line, std::string_view body = "",
                   std::string_view headers = "") {
    SendRequest(request_line, body, headers);
    return Receive();
  }
  std::string GetHeader(std::string_view name) const { return response_[name]; }
  void ShutDownWrites() { socket_.shutdown(boost::asio::ip::tcp::socket::shutdown_send); }
  void WaitUntilReadable() { socket_.wait(boost::asio::ip::tcp::socket::wait_read); }

 private:
  boost::asio::io_context io_context_;
  boost::asio::ip::tcp::socket socket_;
  boost::beast::flat_buffer buffer_;
  boost::beast::http::response<boost::beast::http::string_body> response_;
};

}  // namespace spantree
